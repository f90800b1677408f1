package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// RefuseRunningTesseraCT precedes observe by a check of location, if that is TesseraCT's storage directory. A running
// TesseraCT opens its lock file for writing at each checkpoint interval, even if it publishes nothing, so duration must exceed that interval.
func RefuseRunningTesseraCT(location string, duration time.Duration, observe Fence) Fence {
	if !staticlog.IsDirectory(location) {
		return observe
	}
	return func(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (FinalTree, error) {
		path := getPublicationLock(location).path
		// Another log's directory has no such file.
		if isWritten, err := waitForWriter(ctx, path, duration); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return FinalTree{}, fmt.Errorf("watch %s: %w", path, err)
		} else if isWritten {
			return FinalTree{}, fmt.Errorf("a process has opened %s for writing, so the source is still running; stop it first, or fence it with --tesseract-directory", path)
		}
		return observe(ctx, log, source, verify)
	}
}

// RefuseUnpublishedEntries makes applyFence, which takes a checkpoint as final, fail if location is TesseraCT's
// storage directory and has a larger tree. TesseraCT may have returned receipts for the other entries.
func RefuseUnpublishedEntries(location string, applyFence Fence) Fence {
	if !staticlog.IsDirectory(location) {
		return applyFence
	}
	return func(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (FinalTree, error) {
		final, err := applyFence(ctx, log, source, func(ctx context.Context, final FinalTree) error {
			if err := verifyTreeState(location, final.Size); err != nil {
				return err
			}
			return verify(ctx, final)
		})
		if err != nil {
			return FinalTree{}, err
		}
		return final, verifyTreeState(location, final.Size) // A Fence need not call its Verifier.
	}
}

func verifyTreeState(location string, finalSize ct.TreeSize) error {
	path := filepath.Join(location, ".state", "treeState")
	committed, _, err := readTreeState(path)
	if errors.Is(err, fs.ErrNotExist) { // It is another log's directory.
		return nil
	} else if err == nil && committed.Size > finalSize {
		return fmt.Errorf("%s has %d entries, which may all have receipts, but the checkpoint has %d; to import all, fence the source with --tesseract-directory %s --final-checkpoint FILE",
			path, committed.Size, finalSize, location)
	}
	return err
}

// waitForWriter reports whether a process on this machine closes a writable descriptor of path within timeout.
func waitForWriter(ctx context.Context, path string, timeout time.Duration) (bool, error) {
	if _, err := os.Stat(path); err != nil {
		return false, err
	}
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return false, err
	}
	events := os.NewFile(uintptr(descriptor), "inotify")
	defer func() { _ = events.Close() }()
	if _, err := unix.InotifyAddWatch(descriptor, path, unix.IN_CLOSE_WRITE); err != nil {
		return false, err
	}
	defer context.AfterFunc(ctx, func() { _ = events.Close() })()
	if err = events.SetReadDeadline(time.Now().Add(timeout)); err == nil {
		_, err = events.Read(make([]byte, unix.SizeofInotifyEvent+unix.NAME_MAX+1))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return false, nil
	}
	return err == nil, cmp.Or(ctx.Err(), err)
}
