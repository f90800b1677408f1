package node

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileSystemCorruptionIsADiskFault(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EUCLEAN: true, syscall.EACCES: false} {
		require.Equal(t, expected, isDiskFault(&fs.PathError{Op: "read", Path: "marker", Err: errno}), "%v", errno)
	}
}
