package bundle

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadRevisions(f *testing.F) {
	for _, content := range []string{"", "1 ab\n2 cd\n", "\ufeff1 ab\r\n", "1\n", "1 ab cd\n", "-1 ab", "1 ab\n\n2 cd"} {
		f.Add([]byte(content))
	}
	path := filepath.Join(f.TempDir(), historyFile)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		revisions, err := readRevisions(path)
		if err != nil {
			require.ErrorContains(t, err, path)
			return
		}
		require.NoError(t, writeRevisions(path, revisions...))
		rewritten, err := readRevisions(path)
		require.NoError(t, err)
		require.Equal(t, revisions, rewritten)
	})
}
