package publictls

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestDamagedIntermediateDoesNotReplaceAWorkingChain(t *testing.T) {
	for name, damage := range map[string]func(string) string{
		"a missing line": func(block string) string { return strings.Join(slices.Delete(strings.Split(block, "\n"), 3, 4), "\n") },
		"another label":  func(block string) string { return strings.ReplaceAll(block, "CERTIFICATE", "TRUSTED CERTIFICATE") },
	} {
		t.Run(name, func(t *testing.T) {
			files := issueFiles(t)
			leaf, issuer := string(testutil.Must(os.ReadFile(files.CertificateFile))), string(testutil.Must(os.ReadFile(files.CAFile)))
			key := string(testutil.Must(os.ReadFile(files.KeyFile)))
			require.NoError(t, os.WriteFile(files.CertificateFile, []byte(leaf+issuer+key), 0o600))
			require.NoError(t, CheckFiles(files.CertificateFile, files.KeyFile))
			source := testutil.Must(OpenFiles(files.CertificateFile, files.KeyFile)).(*fileSource)
			working := source.current.Load()

			require.NoError(t, os.WriteFile(files.CertificateFile, []byte(leaf+damage(issuer)), 0o600))
			expected := fmt.Sprintf("line %d: PEM block", strings.Count(leaf, "\n")+1)
			require.ErrorContains(t, source.readFiles(), expected)
			require.Same(t, working, source.current.Load())
			require.ErrorContains(t, CheckFiles(files.CertificateFile, files.KeyFile), expected)
			_, err := OpenFiles(files.CertificateFile, files.KeyFile)
			require.NoError(t, err, "a node still starts")
		})
	}
}
