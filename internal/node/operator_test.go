package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRetirementDeletesTheDamagedWALOfItsShard(t *testing.T) {
	n := &node{config: &config.Node{DataDirectory: t.TempDir()}}
	n.file.Store(&loadedFile{Node: n.config})
	directory := n.joinDataPath(walDirectory)
	for _, name := range []string{"a", "a.damaged", "b.damaged"} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name, "issuers"), nil, 0o600))
	}
	require.NoError(t, n.retireShard("a", ct.LogID{1}))
	require.Equal(t, []string{filepath.Join(directory, "b.damaged")}, testutil.Must(filepath.Glob(filepath.Join(directory, "*"))))
}
