package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestStartWithoutACMEMarksItsFileUnused(t *testing.T) {
	n := &node{config: &config.Node{DataDirectory: t.TempDir()}}
	path := n.joinDataPath(acmeFile)
	require.NoError(t, os.WriteFile(path, []byte("key pair"), 0o600))
	require.NoError(t, n.openPublicTLS(&components{}))
	require.NoFileExists(t, path)
	require.FileExists(t, path+".unused")
}
