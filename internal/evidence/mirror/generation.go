package mirror

import (
	"context"
	"crypto/hmac"
	"encoding/json"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

const (
	generationPath    = "mirror/generation.json"
	generationVersion = 1
	// recordTimeout bounds each read and write of the record. It lets a sequencer reach a mirror
	// that has returned before a copy of the cluster ends its wait for verdict.MaxContactInterval.
	recordTimeout = 2500 * time.Millisecond
	// confirmationInterval separates the reads of the record in synchronous mode.
	confirmationInterval = time.Minute
)

// generationRecord names the one history that may write to a shard's prefix. It does
// not wait for tiles, so it is current also while the bucket is being filled.
type generationRecord struct {
	Version    int                 `json:"version"`
	Generation protocol.Generation `json:"generation"`
	// Checkpoint is a signed note, or empty. Each extends the previous one.
	Checkpoint string `json:"checkpoint"`
	// MAC keeps write access to the bucket from being enough to halt the shard.
	MAC []byte `json:"mac"`

	head ct.TreeHead
	tag  entityTag
}

func (r generationRecord) computeMAC(signer *ct.Signer) []byte {
	g := r.Generation
	return signer.ComputeMAC("generation record", fmt.Appendf(nil, "%d %d %d %d %s", r.Version, g.Number, g.Nonce, g.ParentTimestamp, r.Checkpoint))
}

// parseRecord authenticates content.
func parseRecord(signer *ct.Signer, content []byte) (record generationRecord, _ error) {
	err := json.Unmarshal(content, &record)
	if record.Version > generationVersion {
		return record, fmt.Errorf("has format version %d, newer than the supported version %d", record.Version, generationVersion)
	}
	if err != nil || !hmac.Equal(record.MAC, record.computeMAC(signer)) {
		return record, fmt.Errorf("is damaged, or belongs to another log than %s", signer.Origin)
	}
	if record.Checkpoint == "" {
		return record, nil
	}
	checkpoint, err := signer.VerifyCheckpoint([]byte(record.Checkpoint))
	record.head = checkpoint.TreeHead
	return record, err
}

// readRecord returns zero for an absent record, which every generation succeeds.
func (s *Shard) readRecord(ctx context.Context) (generationRecord, error) {
	content, tag, err := s.bucket.readObject(ctx, s.formatKey(generationPath), maxObjectBytes)
	if err != nil || content == nil {
		return generationRecord{}, err
	}
	record, err := parseRecord(s.signer, content)
	if err != nil {
		return generationRecord{}, fmt.Errorf("%s %w", s.formatKey(generationPath), err)
	}
	record.tag = tag
	return record, nil
}

// swapRecord replaces the object that has record.tag, and updates that tag.
func (s *Shard) swapRecord(ctx context.Context, record *generationRecord) error {
	s.waitForWriteLimit(ctx, generationPath) // The wait does not count toward the timeout.
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	record.Version = generationVersion
	record.MAC = record.computeMAC(s.signer)
	content, err := json.Marshal(record)
	if err == nil {
		record.tag, err = s.swapObject(ctx, generationPath, record.tag, content)
	}
	return err
}

// ClaimGeneration implements machine.Environment.ClaimGeneration.
func (s *Shard) ClaimGeneration(ctx context.Context, generation protocol.Generation) error {
	return retryConflicts(func() error {
		record, err := s.readRecord(ctx)
		if err != nil || record.Generation == generation {
			return err
		}
		if err := generation.CheckSucceeds(record.Generation, record.head.Timestamp); err != nil {
			return err
		}
		record.Generation = generation
		// A cold start may need two claims in succession, and repeats both after a failure.
		_, err = retryThrottledWrite(ctx, func(ctx context.Context) (entityTag, error) { return "", s.swapRecord(ctx, new(record)) })
		return err
	})
}

// recordOffer holds the arguments of RecordCheckpoint.
type recordOffer struct {
	generation protocol.Generation
	checkpoint ct.Checkpoint
}

// RecordCheckpoint succeeds once the generation record holds checkpoint, or a successor
// that this process wrote. It fails with a *protocol.SupersededError, a *tree.AheadError
// or tree.ErrFork if the record holds anything else than a predecessor.
func (s *Shard) RecordCheckpoint(ctx context.Context, generation protocol.Generation, checkpoint ct.Checkpoint) error {
	s.lastOffer.Store(&recordOffer{generation, checkpoint})
	if err := s.recordLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.recordLock.Release(1)
	if last := s.lastRecord; last != nil && last.Generation == generation && last.head.Timestamp >= checkpoint.Timestamp {
		return nil
	}
	s.waitForWriteLimit(ctx, generationPath)
	if offer := s.lastOffer.Load(); offer.generation == generation && offer.checkpoint.Timestamp > checkpoint.Timestamp {
		checkpoint = offer.checkpoint // One write serves the caller that waits for this one.
	}
	return retryConflicts(func() (err error) {
		record := s.lastRecord
		if s.lastRecord = nil; record == nil || record.Generation != generation {
			if record, err = s.readPrecedingRecord(ctx, generation, checkpoint); err != nil {
				return err
			}
		}
		record.Generation, record.Checkpoint, record.head = generation, string(checkpoint.Note), checkpoint.TreeHead
		if err = s.swapRecord(ctx, record); err == nil {
			s.lastRecord = record
		}
		return err
	})
}

// generationConfirmation says that the record held generation at readTime.
type generationConfirmation struct {
	generation protocol.Generation
	readTime   time.Time
}

// ConfirmGeneration replaces RecordCheckpoint in synchronous mode, where the ring holds the history. It writes the record only
// if that lacks generation, which still keeps copies of the asynchronous shard from signing.
func (s *Shard) ConfirmGeneration(ctx context.Context, generation protocol.Generation, checkpoint ct.Checkpoint) error {
	if last := s.confirmation.Load(); last != nil && last.generation == generation && time.Since(last.readTime) < confirmationInterval {
		return nil
	}
	if err := s.recordLock.Acquire(ctx, 1); err != nil {
		return err
	}
	s.lastRecord = nil // It would stand in for the bucket's.
	s.recordLock.Release(1)
	record, err := s.readRecord(ctx)
	if err == nil && record.Generation != generation {
		err = s.RecordCheckpoint(ctx, generation, checkpoint)
	}
	if err == nil {
		s.confirmation.Store(&generationConfirmation{generation, time.Now()})
	}
	return err
}

func (s *Shard) readPrecedingRecord(ctx context.Context, generation protocol.Generation, checkpoint ct.Checkpoint) (*generationRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	record, err := s.readRecord(ctx)
	if err != nil {
		return nil, err
	}
	if err := generation.CheckSucceeds(record.Generation, record.head.Timestamp); err != nil {
		return nil, err
	}
	hashes, err := s.tiles.OpenTree(ctx, s.signer.Name, checkpoint.Size)
	if err != nil {
		return nil, err
	}
	return &record, tree.VerifyPredecessor(record.head, checkpoint.TreeHead, hashes)
}

// retryConflicts repeats a read followed by a swap that lost to another writer.
func retryConflicts(attempt func() error) (err error) {
	for range maxAttempts {
		if err = attempt(); !isConflict(err) {
			break
		}
	}
	return err
}
