package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// isUnreadable reports whether a read failed as it does for a bad sector. That proves no damage,
// because a transient fault of shared storage gives the same error for every file of every member.
func isUnreadable(err error) bool {
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && pathErr.Op == "read" &&
		(errors.Is(pathErr, syscall.EIO) || errors.Is(pathErr, syscall.EBADMSG) || errors.Is(pathErr, syscall.EUCLEAN))
}

// checkReplaceable returns nil if the replica, whose replay failed with readErr, may be discarded:
// an earlier boot also had an error, and the shard needs nothing from this disk.
func (r *Replica) checkReplaceable(readErr error) error {
	if !r.isVerificationRequested() || r.options.CheckPeers == nil {
		r.requestVerification()
		return readErr
	}
	if err := r.options.CheckPeers(r.log.Name, r.state.head.Exists() || r.state.committedHead.Exists()); err != nil {
		return fmt.Errorf("%w; the files are kept, because %v", readErr, err) //nolint:errorlint // Only readErr is a fault of this node.
	}
	return nil
}
