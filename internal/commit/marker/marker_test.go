package marker

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/durable"
)

func TestWasCopied(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	expectCopied := func(step string, stepErr error, directory string, expected bool) {
		t.Helper()
		require.NoError(t, stepErr, step)
		require.Equal(t, expected, openMarker(t, directory).WasCopied, step)
	}
	markerPath := filepath.Join(original, FileName)
	expectCopied("empty", nil, original, false)
	expectCopied("in use", errors.Join(Refresh(original), os.Mkdir(filepath.Join(original, "wal"), 0o700)), original, false)
	expectCopied("copy", os.CopyFS(copied, os.DirFS(original)), copied, true)
	oldContent, err := os.ReadFile(markerPath)
	expectCopied("refreshed", errors.Join(err, Refresh(original)), original, false)
	expectCopied("restored in place", os.WriteFile(markerPath, oldContent, 0o600), original, true)
	expectCopied("marker missing", os.Remove(markerPath), original, true)
}

func TestOpenSyncsOnlyACopy(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	require.NoError(t, Refresh(original))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	var syncedPaths []string
	syncFileSystem = func(path string) error {
		syncedPaths = append(syncedPaths, path)
		return unix.EIO
	}
	t.Cleanup(func() { syncFileSystem = durable.SyncFileSystem })
	openMarker(t, original)
	_, err := Open(copied, "wal")
	require.ErrorIs(t, err, unix.EIO)
	require.Equal(t, []string{copied}, syncedPaths)
}
