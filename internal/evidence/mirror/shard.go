package mirror

import (
	"context"
	"encoding/json"
	"fmt"
	"path"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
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

// Shard uploads one shard. Calls to Publish and Upload must not overlap.
type Shard struct {
	bucket *Bucket
	signer *ct.Signer
	tiles  *tiles.Reader

	// recordLock guards lastRecord, which is what this process last wrote, or nil after a failure.
	recordLock *semaphore.Weighted
	lastRecord *generationRecord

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

// OpenShard returns the uploader of a shard, which reader must include.
func (b *Bucket) OpenShard(signer *ct.Signer, reader *tiles.Reader) *Shard {
	issuers, _ := lru.New[ct.Fingerprint, struct{}](maxCachedIssuers) // The size is positive.
	return &Shard{bucket: b, signer: signer, recordLock: semaphore.NewWeighted(1), tiles: reader, uploadedIssuers: issuers}
}

func (s *Shard) formatKey(objectPath string) string {
	return path.Join(s.bucket.prefix, string(s.signer.Name), objectPath)
}

// ReadEvidence returns zero values for the objects that the bucket lacks.
func (s *Shard) ReadEvidence(ctx context.Context) (evidence machine.MirrorEvidence, err error) {
	var reads errgroup.Group
	reads.Go(func() (err error) {
		evidence.Complete, _, err = s.readCheckpoint(ctx)
		return err
	})
	reads.Go(func() error {
		record, err := s.readRecord(ctx)
		evidence.Generation, evidence.Signed = record.Generation, record.head
		return err
	})
	err = reads.Wait()
	return evidence, err
}

// ProbeService tests conditional writes in advance, so that a cold start need not. After
// a failure, the first conditional write repeats the test and reports the error.
func (s *Shard) ProbeService(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	_, _ = s.bucket.selectConditionalClient(ctx, s.formatKey(probePath))
}

func (s *Shard) swapObject(ctx context.Context, objectPath string, expected entityTag, content []byte) (entityTag, error) {
	client, err := s.bucket.selectConditionalClient(ctx, s.formatKey(probePath))
	if err != nil {
		return "", err
	}
	return s.bucket.writeIfMatch(ctx, client, s.formatKey(objectPath), expected, content)
}

func (s *Shard) readCheckpoint(ctx context.Context) (ct.TreeHead, entityTag, error) {
	content, tag, err := s.bucket.readObject(ctx, s.formatKey(ct.CheckpointPath), maxObjectBytes)
	if err != nil || content == nil {
		return ct.TreeHead{}, "", err
	}
	checkpoint, err := s.signer.VerifyCheckpoint(content)
	if err != nil {
		return ct.TreeHead{}, "", fmt.Errorf("%s is damaged or belongs to another log: %w", s.formatKey(ct.CheckpointPath), err)
	}
	return checkpoint.TreeHead, tag, nil
}

// Publish records checkpoint and then uploads its tree.
func (s *Shard) Publish(ctx context.Context, generation protocol.Generation, checkpoint ct.Checkpoint) error {
	if err := s.RecordCheckpoint(ctx, generation, checkpoint); err != nil {
		return err
	}
	return s.Upload(ctx, checkpoint)
}

// Upload makes the bucket serve checkpoint. It does not replace a newer checkpoint,
// nor one of another tree. After an interruption, any uploader repeats at most the
// upload of ct.SegmentSize entries.
func (s *Shard) Upload(ctx context.Context, checkpoint ct.Checkpoint) error {
	hashes, err := s.tiles.OpenTree(ctx, s.signer.Name, checkpoint.Size)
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
		tag, err := s.swapObject(ctx, ct.CheckpointPath, current.tag, checkpoint.Note)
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
	return &state{head: head, tag: tag, uploadedSize: max(head.Size, uploadedSize)}, err
}

// readProgress returns 0 unless the record describes a prefix of the tree.
func (s *Shard) readProgress(ctx context.Context, treeSize ct.TreeSize, hashes tlog.HashReader) (ct.TreeSize, error) {
	content, _, err := s.bucket.readObject(ctx, s.formatKey(progressPath), maxObjectBytes)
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
