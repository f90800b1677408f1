package fence

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// KeySuffix is appended to the name of a fenced key file.
const KeySuffix = ".fenced"

// Key fences any stopped log by renaming its key file. That does not stop a
// running process, and does not reveal what it committed.
type Key struct {
	// File is the source's PEM key or Sunlight secret.
	File string
	// Address is the source's own listener. It must refuse connections.
	Address string
	// FinalCheckpointFile holds the checkpoint of all that the source committed.
	FinalCheckpointFile string
}

// Apply is a Fence.
func (k Key) Apply(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (FinalTree, error) {
	committed, err := staticlog.ReadCheckpointFile(k.FinalCheckpointFile, log)
	if err != nil {
		return FinalTree{}, err
	}
	if err := k.verifyStopped(ctx); err != nil {
		return FinalTree{}, err
	}
	final, err := readFinalTree(ctx, source, committed.TreeHead)
	if err == nil {
		err = verify(ctx, final)
	}
	if err != nil {
		return FinalTree{}, fmt.Errorf("%s: %w", k.FinalCheckpointFile, err)
	}
	if err := k.renameFile(log); err != nil {
		return FinalTree{}, err
	}
	// A process that read the key just before the rename has now had time to start.
	published, err := NewObservationFence(0)(ctx, log, source, verify)
	if err := errors.Join(err, k.verifyStopped(ctx)); err != nil {
		return FinalTree{}, err
	}
	if err := verifyCovers(committed.TreeHead, published.TreeHead); err != nil {
		return FinalTree{}, fmt.Errorf("%s: %w; the key stays fenced, so repeat the command with the last checkpoint", k.FinalCheckpointFile, err)
	}
	return final, nil
}

// readFinalTree refuses a source that lacks committed, as a stale copy does.
func readFinalTree(ctx context.Context, source staticlog.Source, committed ct.TreeHead) (FinalTree, error) {
	final, err := addStagedTiles(ctx, source, committed)
	if err == nil {
		_, err = staticlog.OpenTree(ctx, final.Source, committed, func(*staticlog.ObjectError) {})
	}
	return final, err
}

func (k Key) verifyStopped(ctx context.Context) error {
	connection, err := (&net.Dialer{Timeout: observationDuration}).DialContext(ctx, "tcp", k.Address)
	if err == nil {
		return errors.Join(fmt.Errorf("the source still listens on %s; stop it first", k.Address), connection.Close())
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("only a refused connection shows that the source is stopped: %w", err)
	}
	return nil
}

func (k Key) renameFile(log *ct.Log) error {
	fencedFile := k.File + KeySuffix
	originalErr, fencedErr := verifyKeyFile(k.File, log), verifyKeyFile(fencedFile, log)
	switch {
	case errors.Is(originalErr, fs.ErrNotExist) && fencedErr == nil:
	case originalErr != nil:
		return originalErr
	case !errors.Is(fencedErr, fs.ErrNotExist):
		return fmt.Errorf("both %s and %s exist, so the source may have run since it was fenced", k.File, fencedFile)
	default:
		if err := os.Rename(k.File, fencedFile); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(k.File))
}

func verifyKeyFile(path string, log *ct.Log) error {
	key, err := ReadSunlightKey(path)
	if err != nil {
		key, err = config.ReadPrivateKey(path)
	}
	if err == nil && !log.PublicKey.Equal(key.Public()) {
		return fmt.Errorf("%s is not the key of shard %s", path, log.Name)
	}
	return err
}
