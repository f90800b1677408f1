package issuerstore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
)

func TestCheckFilesDetectsReplacedIssuerFile(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(vfs.Default, directory, State{})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.CheckFileExists())
	require.NoError(t, durable.WriteFile(filepath.Join(directory, dataFileName), nil))
	require.ErrorContains(t, store.CheckFileExists(), "was replaced")
}
