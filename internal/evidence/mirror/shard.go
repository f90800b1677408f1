package mirror

import (
	"context"
	"encoding/json"
	"fmt"
	"path"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

const (
	progressPath = "mirror/progress.json"
	probePath    = "mirror/probe"

	progressVersion  = 1
	maxCachedIssuers = 1 << 14
)

// Shard uploads one shard. Calls to Publish must not overlap.
type Shard struct {
	bucket *Bucket
	log    *ct.Log
	tiles  *tiles.Reader

	isServiceChecked bool
	// state is nil after a failure.
	state           *state
	uploadedIssuers *lru.Cache[ct.Fingerprint, struct{}]
	partialTiles    []partialTile
}

// state is what the bucket held after this uploader's last request.
type state struct {
	head ct.TreeHead
	tag  entityTag
	// uploadedSize is at least head.Size. The bucket has every full tile below it,
	// and their issuers.
	uploadedSize ct.TreeSize
}

// progress stores uploadedSize during a long upload, which has no signed checkpoints
// to mark its steps. A delayed write can lower it, which only repeats work.
type progress struct {
	Version int         `json:"version"`
	Size    ct.TreeSize `json:"size"`
	Root    ct.Hash     `json:"root"`
}

// OpenShard returns the uploader of log, which reader must include.
func (b *Bucket) OpenShard(log *ct.Log, reader *tiles.Reader) *Shard {
	issuers, _ := lru.New[ct.Fingerprint, struct{}](maxCachedIssuers) // The size is positive.
	return &Shard{bucket: b, log: log, tiles: reader, uploadedIssuers: issuers}
}

func (s *Shard) formatKey(objectPath string) string {
	return path.Join(s.bucket.prefix, string(s.log.Name), objectPath)
}

// ReadHead returns the verified head of the bucket's checkpoint, or zero if it has none.
func (s *Shard) ReadHead(ctx context.Context) (ct.TreeHead, error) {
	head, _, err := s.readCheckpoint(ctx)
	return head, err
}

func (s *Shard) readCheckpoint(ctx context.Context) (ct.TreeHead, entityTag, error) {
	content, tag, err := s.bucket.readObject(ctx, s.formatKey(ct.CheckpointPath))
	if err != nil || content == nil {
		return ct.TreeHead{}, "", err
	}
	checkpoint, err := s.log.VerifyCheckpoint(content)
	if err != nil {
		return ct.TreeHead{}, "", fmt.Errorf("%s is damaged or belongs to another log: %w", s.formatKey(ct.CheckpointPath), err)
	}
	return checkpoint.TreeHead, tag, nil
}

// Publish makes the bucket serve checkpoint. It does not replace a newer checkpoint,
// nor one of another tree. After an interruption, any uploader repeats at most the
// upload of ct.SegmentSize entries.
func (s *Shard) Publish(ctx context.Context, checkpoint ct.Checkpoint) error {
	hashes, err := s.tiles.OpenTree(ctx, s.log.Name, checkpoint.Size)
	if err != nil {
		return err
	}
	current := s.state
	s.state = nil
	// After a long gap, another uploader has probably done the work.
	if current == nil || checkpoint.Size > current.uploadedSize+ct.SegmentSize {
		if current, err = s.readState(ctx, checkpoint, hashes); err != nil {
			return err
		}
	}
	if checkpoint.Timestamp > current.head.Timestamp {
		if err := s.uploadInSteps(ctx, hashes, current, checkpoint.Size); err != nil {
			return err
		}
		tag, err := s.bucket.swapObject(ctx, s.formatKey(ct.CheckpointPath), current.tag, checkpoint.Note)
		if err != nil {
			return err
		}
		current = &state{head: checkpoint.TreeHead, tag: tag, uploadedSize: checkpoint.Size}
	}
	s.state = current
	s.deletePartialTiles(ctx, current.head)
	return nil
}

func (s *Shard) readState(ctx context.Context, checkpoint ct.Checkpoint, hashes tlog.HashReader) (*state, error) {
	head, tag, err := s.readCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	if err := tree.VerifyPredecessor(head, checkpoint.TreeHead, hashes); err != nil {
		return nil, err
	}
	uploadedSize, err := s.readProgress(ctx, checkpoint.Size, hashes)
	if err == nil && !s.isServiceChecked {
		err = s.bucket.checkConditionalWrites(ctx, s.formatKey(probePath))
		s.isServiceChecked = err == nil
	}
	return &state{head: head, tag: tag, uploadedSize: max(head.Size, uploadedSize)}, err
}

// readProgress returns 0 unless the record describes a prefix of the tree.
func (s *Shard) readProgress(ctx context.Context, treeSize ct.TreeSize, hashes tlog.HashReader) (ct.TreeSize, error) {
	content, _, err := s.bucket.readObject(ctx, s.formatKey(progressPath))
	if err != nil {
		return 0, err
	}
	var record progress
	isWellFormed := json.Unmarshal(content, &record) == nil
	if record.Version > progressVersion {
		return 0, fmt.Errorf("%s has format version %d, newer than the supported version %d", s.formatKey(progressPath), record.Version, progressVersion)
	}
	if !isWellFormed || record.Size > treeSize {
		return 0, nil
	}
	if root, err := tlog.TreeHash(int64(record.Size), hashes); err != nil || root != record.Root {
		return 0, err
	}
	return record.Size, nil
}

// uploadInSteps uploads everything that a checkpoint of treeSize needs.
func (s *Shard) uploadInSteps(ctx context.Context, hashes tlog.HashReader, current *state, treeSize ct.TreeSize) error {
	start := current.uploadedSize
	for ; start+ct.SegmentSize < treeSize; start += ct.SegmentSize {
		end := start + ct.SegmentSize
		fullTiles := listFullTiles(start, end)
		if err := s.uploadTiles(ctx, hashes, fullTiles); err != nil {
			return err
		}
		root, err := tlog.TreeHash(int64(end), hashes)
		if err != nil {
			return err
		}
		content, err := json.Marshal(progress{Version: progressVersion, Size: end, Root: root})
		if err != nil {
			return err
		}
		if _, err := s.bucket.writeObject(ctx, s.formatKey(progressPath), content, mutableHeaders); err != nil {
			return err
		}
	}
	fullTiles := listFullTiles(start, treeSize)
	partialTiles := listPartialTiles(current.head.Size, treeSize)
	if err := s.uploadTiles(ctx, hashes, append(fullTiles, partialTiles...)); err != nil {
		return err
	}
	s.trackPartialTiles(partialTiles)
	return nil
}
