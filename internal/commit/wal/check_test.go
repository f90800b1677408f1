package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
)

func TestCheckFilesDetectsReplacedOlderFile(t *testing.T) {
	log, err := Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	defer log.Close()
	for range 2 {
		_, err := log.StartFile(Record{Payload: []byte("snapshot")})
		require.NoError(t, err)
	}
	end := log.End()
	require.NoError(t, log.CheckFiles(end.File, end))
	require.NoError(t, durable.WriteFile(log.formatPath(end.File-1), nil))
	require.ErrorContains(t, log.CheckFiles(end.File, end), "was replaced")
}
