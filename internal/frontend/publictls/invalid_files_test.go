package publictls

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func issueFiles(t *testing.T) pki.Files {
	return testutil.Must(testutil.Must(pki.CreateAuthority(t.TempDir())).Issue(t.TempDir(), "node"))
}

func TestTruncatedPEMBlockIsAnError(t *testing.T) {
	for _, length := range []int{8, 20, 100} {
		files := issueFiles(t)
		authority := testutil.Must(os.ReadFile(files.CAFile))
		require.NoError(t, os.WriteFile(files.CAFile, slices.Concat(authority, authority[:length]), 0o600))
		_, err := peer.LoadCredentials(files)
		assert.ErrorContains(t, err, "truncated or damaged")

		require.NoError(t, os.WriteFile(files.CertificateFile, slices.Concat(testutil.Must(os.ReadFile(files.CertificateFile)), authority[:length]), 0o600))
		assert.ErrorContains(t, CheckFiles(files.CertificateFile, files.KeyFile), "truncated or damaged")
	}
}

func TestExpiredCertificateDoesNotReplaceAValidOne(t *testing.T) {
	var expired pki.Files
	synctest.Test(t, func(*testing.T) { expired = issueFiles(t) }) // Its clock starts in the year 2000.
	valid := issueFiles(t)
	source := testutil.Must(OpenFiles(expired.CertificateFile, expired.KeyFile)).(*fileSource)
	require.True(t, source.GetExpiry().Before(time.Now()))
	source.certificateFile, source.keyFile = valid.CertificateFile, valid.KeyFile
	require.NoError(t, source.readFiles())
	source.certificateFile, source.keyFile = expired.CertificateFile, expired.KeyFile
	require.ErrorContains(t, source.readFiles(), "expired at")
	require.True(t, source.GetExpiry().After(time.Now()))
}
