package disk

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyBlockLevelRestoreKeepsInodes(t *testing.T) {
	for _, method := range []RestoreMethod{Copy, CopyOver, Tar, BlockLevel} {
		t.Run(string(method), func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "data")
			replaced, modified := filepath.Join(directory, "replaced"), filepath.Join(directory, "nested", "modified")
			require.NoError(t, os.MkdirAll(filepath.Dir(modified), 0o700))
			originals := map[string]os.FileInfo{}
			for _, path := range []string{replaced, modified} {
				require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
				originals[path], _ = os.Stat(path)
			}
			snapshot, err := TakeSnapshot(directory)
			require.NoError(t, err)
			for range 2 {
				require.NoError(t, os.Remove(replaced))
				for path := range originals {
					require.NoError(t, os.WriteFile(path, []byte("newer"), 0o600))
				}
				require.NoError(t, snapshot.Restore(method))
				for path, original := range originals {
					content, err := os.ReadFile(path)
					require.NoError(t, err)
					require.Equal(t, "old", string(content))
					restored, _ := os.Stat(path)
					require.Equal(t, method == BlockLevel, os.SameFile(original, restored), path)
				}
			}
		})
	}
}

func TestCorruptionSkipsPreallocatedSpace(t *testing.T) {
	for _, corrupt := range []func(string, *rand.Rand) (string, error){FlipBit, TruncateFile} {
		directory := t.TempDir()
		path := filepath.Join(directory, "file")
		require.NoError(t, os.WriteFile(filepath.Join(directory, "zeros"), make([]byte, 4096), 0o600))
		require.NoError(t, os.WriteFile(path, append([]byte("content"), make([]byte, 4096)...), 0o600))
		_, err := corrupt(directory, rand.New(rand.NewPCG(1, 2)))
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(content), "content")
	}
}
