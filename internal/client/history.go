package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrInconsistent reports proof that a log has misbehaved.
var ErrInconsistent = errors.New("the log has signed conflicting checkpoints")

// errBehindSaved means that no endpoint has served the saved tree yet, whose tiles a comparison needs.
var errBehindSaved = errors.New("is behind the saved checkpoint")

// The suffixes of a log's state files, which hold signed notes.
const latestSuffix, conflictSuffix = ".checkpoint", ".conflict"

// view is a checkpoint and the source that served it, which is nil for a saved one.
type view struct {
	ct.Checkpoint
	source staticlog.Source
}

// history holds a checkpoint that extends all that it has accepted.
type history struct {
	log                    *ct.Log
	directory              string
	logger                 *slog.Logger
	treeSize, inconsistent prometheus.Gauge

	// mutex is not held during requests, so that a slow endpoint delays no other.
	mutex    sync.Mutex
	latest   view
	conflict error
}

func (h *history) hasCheckpoint() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest.Note != nil
}

func (h *history) formatPath(suffix string) string {
	return filepath.Join(h.directory, fmt.Sprintf("%x%s", h.log.ID, suffix))
}

func (h *history) loadState() (err error) {
	if h.directory == "" {
		return nil
	}
	if h.latest.Checkpoint, err = staticlog.ReadCheckpointFile(h.formatPath(latestSuffix), h.log); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if notes, err := os.ReadFile(h.formatPath(conflictSuffix)); err == nil {
		h.setConflict(notes)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.CreateDirectory(h.directory)
}

func (h *history) saveFile(suffix string, content []byte) error {
	if h.directory == "" {
		return nil
	}
	return durable.WriteFile(h.formatPath(suffix), content)
}

func (h *history) setConflict(notes []byte) {
	h.conflict = fmt.Errorf("%w:\n%s", ErrInconsistent, notes)
	h.logger.Error(ErrInconsistent.Error(), "checkpoints", string(notes))
	h.inconsistent.Set(1)
}

// addView returns nil only if next is consistent with every view accepted before.
// A conflict is permanent.
func (h *history) addView(ctx context.Context, next view) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.conflict == nil {
		previous := h.latest
		h.mutex.Unlock()
		err := compareViews(ctx, previous, next)
		h.mutex.Lock()
		switch {
		case errors.Is(err, staticlog.ErrFork):
			notes := fmt.Appendf(nil, "%s\n%s", previous.Note, next.Note)
			h.setConflict(notes)
			return errors.Join(h.conflict, h.saveFile(conflictSuffix, notes))
		case err != nil:
			return err
		case previous.TreeHead != h.latest.TreeHead:
			// Another endpoint has advanced the history meanwhile.
		case next.Size < previous.Size || next.Timestamp < previous.Timestamp:
			return nil
		default:
			h.latest = next
			h.treeSize.Set(float64(next.Size))
			return h.saveFile(latestSuffix, next.Note)
		}
	}
	return h.conflict
}

// compareViews returns staticlog.ErrFork only if the two signatures prove a conflict.
func compareViews(ctx context.Context, previous, next view) error {
	smaller, larger := previous, next
	if smaller.Size > larger.Size {
		smaller, larger = larger, smaller
	}
	switch {
	case previous.Note == nil, smaller.Size == larger.Size && smaller.Root == larger.Root:
		return nil
	case smaller.Size == larger.Size, smaller.Timestamp > larger.Timestamp:
		return staticlog.ErrFork
	case larger.source == nil:
		return fmt.Errorf("tree size %d %w of size %d", smaller.Size, errBehindSaved, larger.Size)
	}
	tree, err := staticlog.OpenTree(ctx, larger.source, larger.TreeHead, func(*staticlog.ObjectError) {})
	if err != nil {
		return err
	}
	return tree.VerifyPrefix(ctx, smaller.TreeHead)
}
