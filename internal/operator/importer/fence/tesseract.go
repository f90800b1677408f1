package fence

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// NewTesseraCTFence fences a TesseraCT log with POSIX storage. It commits by replacing
// .state/treeState, and may return receipts before a checkpoint covers them. It
// reads that file under a lock before each batch and each checkpoint, so the fence
// also stops a running process.
func NewTesseraCTFence(storageDirectory string) Fence {
	return newTesseraCTFence(storageDirectory, Marker)
}

func newTesseraCTFence(storageDirectory, marker string) Fence {
	return func(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (FinalTree, error) {
		published, err := source.ReadCheckpoint(ctx, log)
		if err != nil {
			return FinalTree{}, err
		}
		var final FinalTree
		var stored ct.Checkpoint
		// The tree state does not name its log, but the checkpoint beside it does.
		if final.Source, err = staticlog.Open(storageDirectory); err == nil {
			stored, err = final.Source.ReadCheckpoint(ctx, log)
		}
		if err == nil {
			err = verifyCovers(stored.TreeHead, published.TreeHead) // A copy of an idle log has the same size.
		}
		if err == nil {
			final.TreeHead, err = markTreeState(ctx, filepath.Join(storageDirectory, ".state"), marker, published.TreeHead, func(committed ct.TreeHead) error {
				return verify(ctx, FinalTree{TreeHead: committed, Source: final.Source})
			})
		}
		if err == nil {
			published, err = final.Source.ReadCheckpoint(ctx, log)
		}
		if err != nil {
			return final, fmt.Errorf("storage directory %s: %w", storageDirectory, err)
		}
		final.Timestamp = published.Timestamp
		return final, nil
	}
}

func markTreeState(ctx context.Context, stateDirectory, marker string, published ct.TreeHead, verify func(ct.TreeHead) error) (ct.TreeHead, error) {
	for _, name := range []string{"publish.lock", "treeState.lock"} {
		file, err := os.OpenFile(filepath.Join(stateDirectory, name), os.O_RDWR, 0)
		if err != nil {
			return ct.TreeHead{}, err
		}
		defer func() { _ = file.Close() }() // It releases the lock.
		if err := lockFile(ctx, file); err != nil {
			return ct.TreeHead{}, fmt.Errorf("lock %s; stop the source first: %w", file.Name(), err)
		}
	}
	path := filepath.Join(stateDirectory, "treeState")
	committed, content, err := readTreeState(path)
	if err != nil {
		return committed, err
	}
	if err := verifyCovers(committed, published); err != nil {
		return committed, err
	}
	if err := verify(committed); err != nil {
		return committed, err
	}
	return committed, durable.WriteFile(path, append([]byte(marker), content...))
}

// readTreeState also returns the file's content without any marker.
func readTreeState(path string) (ct.TreeHead, []byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return ct.TreeHead{}, nil, err
	}
	content = trimMarker(content)
	var state struct {
		Size ct.TreeSize `json:"size"`
		Root []byte      `json:"root"`
	}
	if err := json.Unmarshal(content, &state); err != nil || len(state.Root) != ct.HashSize {
		return ct.TreeHead{}, nil, fmt.Errorf("%s is not JSON with a size and a root", path)
	}
	return ct.TreeHead{Size: state.Size, Root: ct.Hash(state.Root)}, content, nil
}

// lockFile polls, because a blocking call could not be canceled.
func lockFile(ctx context.Context, file *os.File) error {
	const pollInterval, lockTimeout = 100 * time.Microsecond, 10 * time.Second
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		return struct{}{}, unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}, backoff.WithBackOff(backoff.NewConstantBackOff(pollInterval)), backoff.WithMaxElapsedTime(lockTimeout))
	return err
}
