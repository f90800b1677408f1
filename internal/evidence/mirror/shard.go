package mirror

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/cluster/topology"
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
	// fastStepDuration is the duration below which the next step of an upload is twice as large.
	fastStepDuration = 15 * time.Second
	// maxStepSize holds 5 s at 100,000 entries/s, so that an upload that keeps up needs no progress record.
	maxStepSize = 8 * ct.SegmentSize
	// idleCheckpointInterval, in milliseconds, separates the uploaded checkpoints of an unchanged tree.
	idleCheckpointInterval ct.Timestamp = 10_000
)

// Shard uploads one shard. Calls to Publish, UploadIfChanged and Upload must not overlap.
type Shard struct {
	TileWriter
	signer      *ct.Signer
	distributor distributor
	// writeEndTimes maps the path of a mutable object to the time.Time at which its last write ended.
	writeEndTimes sync.Map

	// recordLock guards lastRecord, which is what this process last wrote, or nil after a failure.
	recordLock *semaphore.Weighted
	lastRecord *generationRecord
	lastOffer  atomic.Pointer[recordOffer]
	// confirmation belongs to ConfirmGeneration.
	confirmation atomic.Pointer[generationConfirmation]

	// state is nil after a failure.
	state *state
	// uploadedIssuers are those written since state was read.
	uploadedIssuers *lru.Cache[ct.Fingerprint, struct{}]
	partialTiles    []partialTile
	// stepSize entries are uploaded between two progress records.
	stepSize ct.TreeSize

	// uploadedTimestamp is that of the bucket's checkpoint after the last successful Upload.
	uploadedTimestamp ct.Timestamp
	hasRegressed      atomic.Bool
	coverage          coverage
	// checkpointTimestamp is that of the bucket's checkpoint, as last read or written.
	checkpointTimestamp atomic.Uint64
	hasLackedCheckpoint atomic.Bool

	tailCopy tailCopy

	// checkedIssuers belongs to RepairIssuers.
	checkedIssuers *lru.Cache[ct.Fingerprint, struct{}]
}

// state is what the bucket held after this uploader's last request.
type state struct {
	head             ct.TreeHead
	tag, progressTag entityTag
	// uploadedSize is at least head.Size. The bucket has every full tile below it,
	// and their issuers.
	uploadedSize ct.TreeSize
}

// progress stores uploadedSize during a long upload, which has no signed checkpoints
// to mark its steps. It changes by compare-and-swap, which fails if the bucket was restored meanwhile.
type progress struct {
	Version int         `json:"version"`
	Size    ct.TreeSize `json:"size"`
	Root    ct.Hash     `json:"root"`
}

// OpenShard returns the uploader of a shard, which reader must include.
func (b *Bucket) OpenShard(signer *ct.Signer, reader *tiles.Reader) *Shard {
	issuers, _ := lru.New[ct.Fingerprint, struct{}](maxCachedIssuers) // The size is positive.
	checkedIssuers, _ := lru.New[ct.Fingerprint, struct{}](maxCachedIssuers)
	writer := b.OpenTileWriter(signer.Name, reader)
	return &Shard{
		TileWriter: writer, signer: signer, recordLock: semaphore.NewWeighted(1),
		distributor:     distributor{local: writer, exclusionEnds: map[topology.NodeName]time.Time{}},
		uploadedIssuers: issuers, checkedIssuers: checkedIssuers, stepSize: ct.SegmentSize,
	}
}

// SetUploaders names the nodes that upload full tiles in place of this one. It may be called before the first use.
func (s *Shard) SetUploaders(listUploaders func() []Uploader) {
	s.distributor.listUploaders = listUploaders
}

func (s *Shard) formatProbeKey() string { return s.bucket.formatProbeKey(s.signer.Name) }

// ErrGenerationUnreadable accompanies evidence of which only Complete is valid.
var ErrGenerationUnreadable = errors.New("cannot read the generation record")

// ReadEvidence returns zero values for the objects that the bucket lacks.
func (s *Shard) ReadEvidence(ctx context.Context) (machine.MirrorEvidence, error) {
	var complete ct.TreeHead
	var checkpointRead errgroup.Group
	checkpointRead.Go(func() (err error) {
		complete, _, err = s.readCheckpoint(ctx)
		return err
	})
	evidence, recordErr := s.ReadGenerationRecord(ctx)
	err := cmp.Or(checkpointRead.Wait(), recordErr)
	evidence.Complete = complete
	return evidence, err
}

// ReadGenerationRecord is ReadEvidence without the field Complete, which the record covers.
func (s *Shard) ReadGenerationRecord(ctx context.Context) (machine.MirrorEvidence, error) {
	record, err := s.readRecord(ctx)
	if err != nil {
		return machine.MirrorEvidence{}, fmt.Errorf("%w: %w", ErrGenerationUnreadable, err)
	}
	return machine.MirrorEvidence{Generation: record.Generation, Signed: record.head}, nil
}

// CheckWrites tests that the bucket accepts writes now, and honors their conditions. It changes only the probe object.
func (s *Shard) CheckWrites(ctx context.Context) error {
	_, err := s.bucket.probeConditionalWrites(ctx, s.formatProbeKey())
	return err
}

// ProbeService tests conditional writes in advance, so that a cold start need not. After
// a failure, the first conditional write repeats the test and reports the error.
func (s *Shard) ProbeService(ctx context.Context) {
	_, _ = s.bucket.selectConditionalClient(ctx, s.formatProbeKey())
}

func (s *Shard) swapObject(ctx context.Context, objectPath string, expected entityTag, content []byte) (entityTag, error) {
	client, err := s.bucket.selectConditionalClient(ctx, s.formatProbeKey())
	if err != nil {
		return "", err
	}
	s.waitForWriteLimit(ctx, objectPath)
	defer func() { s.writeEndTimes.Store(objectPath, time.Now()) }()
	return s.bucket.writeIfMatch(ctx, client, s.formatKey(objectPath), expected, content)
}

func (s *Shard) readCheckpoint(ctx context.Context) (ct.TreeHead, entityTag, error) {
	content, tag, err := s.bucket.readObject(ctx, s.formatKey(ct.CheckpointPath), maxObjectBytes)
	if err != nil {
		return ct.TreeHead{}, "", err
	}
	if content == nil {
		s.hasLackedCheckpoint.Store(true)
		return ct.TreeHead{}, "", nil
	}
	checkpoint, err := s.signer.VerifyCheckpoint(content)
	if err != nil {
		return ct.TreeHead{}, "", fmt.Errorf("%s is damaged or belongs to another log: %w", s.formatKey(ct.CheckpointPath), err)
	}
	s.checkpointTimestamp.Store(uint64(checkpoint.Timestamp))
	return checkpoint.TreeHead, tag, nil
}

// GetCheckpointTimestamp returns that of the last checkpoint that this process has seen in the bucket, or 0. isUnfilled
// means that it has seen none because the bucket had none. It may overlap with any call.
func (s *Shard) GetCheckpointTimestamp() (_ ct.Timestamp, isUnfilled bool) {
	timestamp := ct.Timestamp(s.checkpointTimestamp.Load())
	return timestamp, timestamp == 0 && s.hasLackedCheckpoint.Load()
}

// RefreshCheckpointTimestamp leaves the result of GetCheckpointTimestamp as it is if the read fails.
func (s *Shard) RefreshCheckpointTimestamp(ctx context.Context) { _, _, _ = s.readCheckpoint(ctx) }

// Publish records a checkpoint of an asynchronous shard, and then calls UploadIfChanged.
func (s *Shard) Publish(ctx context.Context, generation protocol.Generation, checkpoint ct.Checkpoint) error {
	if err := s.RecordCheckpoint(ctx, generation, checkpoint); err != nil {
		return err
	}
	return s.UploadIfChanged(ctx, checkpoint)
}

// UploadIfChanged is like Upload, but sends no request while the bucket has a recent checkpoint of the same tree.
// The next swap reveals any change of the bucket.
func (s *Shard) UploadIfChanged(ctx context.Context, checkpoint ct.Checkpoint) error {
	if known := s.state; known != nil && (checkpoint.Timestamp <= known.head.Timestamp ||
		checkpoint.Root == known.head.Root && checkpoint.Timestamp < known.head.Timestamp+idleCheckpointInterval) {
		return nil
	}
	return s.Upload(ctx, checkpoint)
}

// Upload makes the bucket serve checkpoint. It does not replace a newer checkpoint,
// nor one of another tree. After an interruption, any uploader repeats at most the
// upload of maxStepSize entries.
func (s *Shard) Upload(ctx context.Context, checkpoint ct.Checkpoint) error {
	hashes, err := s.tiles.OpenTree(ctx, s.signer.Name, checkpoint.Size)
	if err != nil {
		return err
	}
	current := s.state
	s.state = nil
	// After a long gap, another uploader has probably done the work. Without a new
	// checkpoint, no swap would reveal a restored bucket.
	if current == nil || checkpoint.Size > current.uploadedSize+maxStepSize || checkpoint.Timestamp <= current.head.Timestamp {
		s.uploadedIssuers.Purge()
		if current, err = s.readState(ctx, checkpoint, hashes); err != nil {
			return err
		}
	}
	s.coverage.setSize(current.head.Size)
	if current.head.Timestamp < s.uploadedTimestamp {
		s.hasRegressed.Store(true)
		s.confirmation.Store(nil)
	}
	if checkpoint.Timestamp > current.head.Timestamp {
		if err := s.uploadInSteps(ctx, hashes, current, checkpoint.Size); err != nil {
			return err
		}
		tag, err := s.swapObject(ctx, ct.CheckpointPath, current.tag, checkpoint.Note)
		if err != nil {
			return err
		}
		current.head, current.tag, current.uploadedSize = checkpoint.TreeHead, tag, checkpoint.Size
		s.coverage.setSize(checkpoint.Size)
		s.checkpointTimestamp.Store(uint64(checkpoint.Timestamp))
	}
	s.state, s.uploadedTimestamp = current, current.head.Timestamp
	s.deletePartialTiles(ctx, current.head)
	return nil
}

// ForgetState discards what this uploader knows of the bucket, which another one will change. It must not overlap with Upload.
func (s *Shard) ForgetState() {
	s.coverage.forgetSize()
	s.state = nil
	s.confirmation.Store(nil)
}

func (s *Shard) readState(ctx context.Context, checkpoint ct.Checkpoint, hashes tlog.HashReader) (*state, error) {
	head, tag, err := s.readCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	if err := tree.VerifyPredecessor(head, checkpoint.TreeHead, hashes); err != nil {
		return nil, err
	}
	content, progressTag, err := s.bucket.readObject(ctx, s.formatKey(progressPath), maxObjectBytes)
	if err != nil {
		return nil, err
	}
	uploadedSize, err := s.parseProgress(content, checkpoint.Size, hashes)
	return &state{head: head, tag: tag, progressTag: progressTag, uploadedSize: max(head.Size, uploadedSize)}, err
}

// parseProgress returns 0 unless content describes a prefix of the tree.
func (s *Shard) parseProgress(content []byte, treeSize ct.TreeSize, hashes tlog.HashReader) (ct.TreeSize, error) {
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
	for current.uploadedSize+s.stepSize < treeSize {
		end := current.uploadedSize + s.stepSize
		if err := s.uploadStep(ctx, hashes, listFullTiles(current.uploadedSize, end)); err != nil {
			return err
		}
		if err := s.swapProgress(ctx, hashes, current, end); err != nil {
			return err
		}
	}
	partialTiles := listPartialTiles(current.head.Size, treeSize)
	if err := s.uploadStep(ctx, hashes, append(listFullTiles(current.uploadedSize, treeSize), partialTiles...)); err != nil {
		return err
	}
	s.trackPartialTiles(partialTiles)
	if current.uploadedSize == current.head.Size {
		return nil
	}
	return s.swapProgress(ctx, hashes, current, treeSize) // The checkpoint's swap would not reveal the loss of earlier steps.
}

// uploadStep adapts s.stepSize, so that steps complete also on a slow or unreliable link.
func (s *Shard) uploadStep(ctx context.Context, hashes tlog.HashReader, list []ct.Tile) error {
	startTime := time.Now()
	err := s.distributeTiles(ctx, hashes, list)
	if err != nil {
		// Each TileWidth entries have a hash tile and a data tile.
		s.stepSize = max(ct.TileWidth, min(s.stepSize, ct.TreeSize(len(list)/2)*ct.TileWidth)/2)
	} else if time.Since(startTime) < fastStepDuration {
		s.stepSize = min(2*s.stepSize, maxStepSize)
	}
	return err
}

func (s *Shard) swapProgress(ctx context.Context, hashes tlog.HashReader, current *state, uploadedSize ct.TreeSize) error {
	root, err := tlog.TreeHash(int64(uploadedSize), hashes)
	if err != nil {
		return err
	}
	// The record also vouches for the tiles below the checkpoint, and its own tag may be the same after a restore.
	if _, tag, err := s.readCheckpoint(ctx); err != nil || tag != current.tag {
		return cmp.Or(err, fmt.Errorf("%s has changed during the upload", s.formatKey(ct.CheckpointPath)))
	}
	content, err := json.Marshal(progress{Version: progressVersion, Size: uploadedSize, Root: root})
	if err != nil {
		return err
	}
	current.uploadedSize = uploadedSize
	current.progressTag, err = s.swapObject(ctx, progressPath, current.progressTag, content)
	return err
}
