package publictls

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
)

func TestReplacedFilesApplyOnlyAsAValidPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.CreateAuthority(t.TempDir())
		require.NoError(t, err)
		first, err := authority.Issue(t.TempDir(), "first")
		require.NoError(t, err)
		second, err := authority.Issue(t.TempDir(), "second")
		require.NoError(t, err)
		source, err := OpenFiles(first.CertificateFile, first.KeyFile)
		require.NoError(t, err)
		go func() { _ = source.Run(t.Context()) }()
		readServedName := func() string {
			time.Sleep(2 * refreshInterval)
			certificate, err := source.NewTLSConfig().GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.Subject.CommonName
		}
		require.NoError(t, os.Rename(second.CertificateFile, first.CertificateFile))
		require.Equal(t, "first", readServedName())
		require.NoError(t, os.Rename(second.KeyFile, first.KeyFile))
		require.Equal(t, "second", readServedName())
	})
}
