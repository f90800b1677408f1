package vfs_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestUncachedReadsLeaveNoPageInTheCache(t *testing.T) {
	const chunkBytes = 100_000
	path, content := filepath.Join(testutil.MakeDiskDirectory(t), "file"), bytes.Repeat([]byte("0123456789"), chunkBytes)
	file, err := vfs.Default.Create(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.SyncData()))
	require.GreaterOrEqual(t, testutil.CountCachedBytes(t, path), int64(len(content)))
	vfs.EvictPages(file)
	require.Zero(t, testutil.CountCachedBytes(t, path))

	buffer := make([]byte, chunkBytes)
	for offset := 0; offset < len(content)/2; offset += chunkBytes {
		_, err := vfs.Uncached{File: file}.ReadAt(buffer, int64(offset))
		require.NoError(t, err)
		require.Equal(t, content[offset:][:chunkBytes], buffer)
	}
	// The kernel may keep a few pages that another processor has just added.
	require.Less(t, testutil.CountCachedBytes(t, path), int64(len(content)/4))
}
