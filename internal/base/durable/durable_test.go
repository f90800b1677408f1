package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/pebblefs"
)

func requireFile(t *testing.T, path, expectedContent string, expectedMode fs.FileMode) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expectedContent, string(content))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, expectedMode, info.Mode())
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1, "a temporary file remains")
}

func TestOnlyPrivateWriteChangesMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "nested", "file")
	require.NoError(t, WritePrivateFile(path, []byte("first")))
	requireFile(t, path, "first", 0o600)

	require.NoError(t, os.Chmod(path, 0o640))
	require.NoError(t, WriteFile(path, []byte("second")))
	requireFile(t, path, "second", 0o640)

	require.NoError(t, WritePrivateFile(path, []byte("third")))
	requireFile(t, path, "third", 0o600)

	require.Error(t, WriteFile(filepath.Join(path, "child"), nil))
	requireFile(t, path, "third", 0o600)
}

func TestEntrySurvivesCrashOnlyAfterSync(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	require.NoError(t, filesystem.MkdirAll("/created", 0o755))
	_, err := filesystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/created")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, SyncDirectory(pebblefs.Adapt(filesystem), "/"))
	_, err = filesystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/created")
	require.NoError(t, err)
}
