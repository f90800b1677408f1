package fence

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Check verifies that the files of a Fence belong to log and are writable. It changes
// nothing, and the source may be running.
type Check func(ctx context.Context, log *ct.Log, source staticlog.Source) error

func checkWritable(path string) error {
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("%s is not writable: %w", path, err)
	}
	return nil
}

// NewSunlightCheck is the Check for NewSunlightFence.
func NewSunlightCheck(databaseFile string) Check {
	return func(ctx context.Context, log *ct.Log, source staticlog.Source) error {
		published, err := source.ReadCheckpoint(ctx, log)
		if err != nil {
			return err
		}
		committed, err := querySunlightLock(ctx, databaseFile, log, "")
		if err := cmp.Or(err, verifyCovers(committed, published.TreeHead), checkWritable(databaseFile)); err != nil {
			return fmt.Errorf("lock database %s: %w", databaseFile, err)
		}
		_, err = addStagedTiles(ctx, source, committed)
		return err
	}
}

// NewTesseraCTCheck is the Check for NewTesseraCTFence.
func NewTesseraCTCheck(storageDirectory string) Check {
	return func(ctx context.Context, log *ct.Log, _ staticlog.Source) error {
		storage, err := staticlog.Open(storageDirectory)
		if err == nil {
			_, err = storage.ReadCheckpoint(ctx, log)
		}
		return cmp.Or(err, checkWritable(filepath.Join(storageDirectory, ".state")))
	}
}

// Check is the Check for Apply.
func (k Key) Check(_ context.Context, log *ct.Log, _ staticlog.Source) error {
	return cmp.Or(verifyKeyFile(k.File, log), checkWritable(filepath.Dir(k.File)))
}
