package witness

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// idleInterval separates requests for an unchanged tree. A cosignature does not
// cover the log's timestamp, so it remains valid meanwhile.
const idleInterval = 10 * time.Second

// Shard is one shard's state at one witness. Calls to Publish must not overlap.
type Shard struct {
	client    *Client
	signer    *LogSigner
	tiles     *tiles.Reader
	collector *Collector

	// size is the tree size that the witness last reported or accepted.
	size ct.TreeSize
	// signatureLine covers size. It is nil if none is known.
	signatureLine []byte
	signatureTime time.Time
}

// OpenShard returns a Shard that adds its cosignatures to collector.
func (c *Client) OpenShard(signer *LogSigner, reader *tiles.Reader, collector *Collector) *Shard {
	return &Shard{client: c, signer: signer, tiles: reader, collector: collector}
}

// ReadHead returns a head with only the size that the witness has cosigned.
//
// A witness reveals it only in exchange for a signed checkpoint. The empty tree at
// timestamp 0 precedes every tree, so signing it commits the log to nothing. The timestamp must stay 0: in
// c2sp.org/tlog-cosignature, any other makes the ML-DSA-44 signature state the largest tree, which must not shrink.
func (s *Shard) ReadHead(ctx context.Context) (ct.TreeHead, error) {
	emptyRoot, err := tlog.TreeHash(0, nil)
	if err != nil {
		return ct.TreeHead{}, err
	}
	probe, err := s.signer.SignCheckpoint(ct.TreeHead{Root: emptyRoot})
	if err == nil {
		probe, err = s.signer.AddSignature(probe)
	}
	if err != nil {
		return ct.TreeHead{}, err
	}
	_, err = s.client.addCheckpoint(ctx, 0, nil, probe.Note)
	if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
		return ct.TreeHead{Size: conflict.size}, nil
	}
	return ct.TreeHead{}, err
}

// Publish obtains a cosignature of checkpoint. A refusal wraps tree.ErrFork only if the
// witness also serves a conflicting checkpoint with the log's signature.
func (s *Shard) Publish(ctx context.Context, checkpoint ct.Checkpoint) error {
	s.collector.DiscardExpired(checkpoint.Timestamp)
	err := s.collectCosignature(ctx, checkpoint)
	if errors.Is(err, ErrInconsistent) {
		if comparisonErr := s.compareServedCheckpoint(ctx, checkpoint); comparisonErr != nil {
			return fmt.Errorf("%w; its checkpoint: %w", err, comparisonErr)
		}
	}
	return err
}

func (s *Shard) compareServedCheckpoint(ctx context.Context, local ct.Checkpoint) error {
	served, err := s.client.readCheckpoint(ctx, s.signer.Log)
	if err != nil {
		return err
	}
	hashes, err := s.tiles.OpenTree(ctx, s.signer.Name, local.Size)
	if err != nil {
		return err
	}
	return tree.VerifyPredecessor(served.TreeHead, local.TreeHead, hashes)
}

func (s *Shard) collectCosignature(ctx context.Context, checkpoint ct.Checkpoint) error {
	if s.signatureLine == nil || s.size != checkpoint.Size || time.Since(s.signatureTime) >= idleInterval {
		err := s.requestCosignature(ctx, checkpoint)
		if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
			if conflict.size > checkpoint.Size {
				return fmt.Errorf("%w: %w, which is ahead of the checkpoint of size %d", ErrInconsistent, err, checkpoint.Size)
			}
			s.size, s.signatureLine = conflict.size, nil
			err = s.requestCosignature(ctx, checkpoint)
		}
		if err != nil {
			return err
		}
	}
	s.collector.addCosignature(checkpoint, s.client.Name(), s.signatureLine)
	return nil
}

func (s *Shard) requestCosignature(ctx context.Context, checkpoint ct.Checkpoint) error {
	var proof tlog.TreeProof
	if s.size > 0 && s.size < checkpoint.Size {
		hashes, err := s.tiles.OpenTree(ctx, s.signer.Name, checkpoint.Size)
		if err != nil {
			return err
		}
		if proof, err = tlog.ProveTree(int64(checkpoint.Size), int64(s.size), hashes); err != nil {
			return err
		}
	}
	line, err := s.client.addCheckpoint(ctx, s.size, proof, checkpoint.Note)
	if errors.Is(err, conflictError{s.size}) {
		return fmt.Errorf("status 409 for the witness's own size %d: %w", s.size, ErrInconsistent)
	}
	if err == nil {
		s.size, s.signatureLine, s.signatureTime = checkpoint.Size, line, time.Now()
	}
	return err
}
