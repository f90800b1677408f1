package submit

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/certificate"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

// maxTailKeyCount bounds the keys that one search reads. A tailIndex retains about twice as many.
const maxTailKeyCount = 1 << 15

// findLoggedEntry returns the receipt of the first of leaves that the log holds. Unlike a lookup, it
// covers the entries above the watermark without the sequencer, which would log an absent one.
func (s *submission) findLoggedEntry(ctx context.Context, leaves iter.Seq[ct.Leaf]) (logged receipt, isFound bool, err error) {
	var checkpoint ct.Checkpoint
	var ownTBS []byte
	for leaf := range leaves {
		entry := leaf.Entry()
		if ownTBS == nil {
			ownTBS = entry.Certificate
		}
		logged, isFound, err = s.findLeaf(ctx, leaf, &checkpoint)
		// Another precertificate can have the same re-encoded TBSCertificate.
		if isFound && err == nil && !bytes.Equal(entry.Certificate, ownTBS) {
			isFound, err = s.hasPrecertificate(ctx, logged.leaf.Index(), entry.Precertificate)
			// Anyone can derive a rejected chain with this key, and a scan is costly.
			if !isFound && err == nil && s.isVerified {
				logged, isFound, err = s.findLaterEntry(ctx, leaf, logged.leaf.Index())
			}
		}
		if isFound || err != nil {
			return logged, isFound, err
		}
	}
	return receipt{}, false, nil
}

// hasPrecertificate ignores the signature, which the key of an entry does not cover either.
func (s *submission) hasPrecertificate(ctx context.Context, index ct.LeafIndex, precertificate []byte) (bool, error) {
	encoded, err := s.handler.tiles.ReadEntry(ctx, s.shard.Signer.Name, index)
	if err != nil {
		return false, refusal.DuplicateUnverified.Wrap(err)
	}
	leaves, err := ct.ParseLeaves(encoded)
	if err != nil {
		return false, refusal.DuplicateUnverified.Wrap(err)
	}
	if len(leaves) != 1 {
		return false, nil
	}
	logged, loggedErr := certificate.ParseLenient(leaves[0].Entry().Precertificate)
	submitted, submittedErr := certificate.ParseLenient(precertificate)
	return loggedErr == nil && submittedErr == nil && logged.HasSameTBS(submitted), nil
}

// findLeaf reads checkpoint if it needs it and it is zero.
func (s *submission) findLeaf(ctx context.Context, leaf ct.Leaf, checkpoint *ct.Checkpoint) (logged receipt, isFound bool, _ error) {
	key := leaf.Key()
	result, err := s.lookupKey(ctx, key)
	if err != nil {
		return receipt{}, false, refusal.IndexUnavailable.Wrap(err)
	}
	if result.Found {
		logged, err = s.verifyHit(ctx, leaf, result)
		return logged, true, err
	}
	if checkpoint.Timestamp == 0 {
		if *checkpoint, err = s.handler.tiles.ReadCheckpoint(ctx, s.shard.Signer.Name); err != nil {
			return receipt{}, false, refusal.IndexUnavailable.Wrap(err)
		}
	}
	if result, err = s.shard.tail.findKey(ctx, key, result.Watermark, checkpoint.Size); err != nil {
		return receipt{}, false, refusal.IndexUnavailable.Wrap(err)
	}
	if result.Found {
		logged, err = s.verifyDuplicate(ctx, leaf, result.Index, result.Timestamp)
		return logged, true, err
	}
	return receipt{}, false, nil
}

// tailIndex caches the keys of a shard's newest entries, which the deduplication index reads with a delay.
type tailIndex struct {
	shard    ct.ShardName
	readKeys KeyReader

	// lock guards results, which has the keys of the entries in [start, end).
	lock       *semaphore.Weighted
	start, end ct.TreeSize
	results    map[ct.DedupKey]dedup.Result
}

// findKey searches at least the entries in [start, end), which must be published. A hit is untrusted.
func (t *tailIndex) findKey(ctx context.Context, key ct.DedupKey, start, end ct.TreeSize) (dedup.Result, error) {
	if start >= end {
		return dedup.Result{}, nil
	}
	if end-start > maxTailKeyCount {
		return dedup.Result{}, fmt.Errorf("the deduplication index is %d entries behind the checkpoint", end-start)
	}
	if err := t.lock.Acquire(ctx, 1); err != nil {
		return dedup.Result{}, err
	}
	defer t.lock.Release(1)
	if t.results == nil || start < t.start || start > t.end || start-t.start > maxTailKeyCount {
		t.start, t.end, t.results = start, start, map[ct.DedupKey]dedup.Result{}
	}
	for t.end < end {
		records, err := t.readKeys(ctx, t.shard, ct.LeafIndex(t.end), int(end-t.end))
		if err != nil {
			return dedup.Result{}, err
		}
		if len(records) == 0 {
			return dedup.Result{}, fmt.Errorf("the write set returned no key for index %d", t.end)
		}
		for _, record := range records {
			if !t.results[record.Key].Found {
				t.results[record.Key] = dedup.Result{Found: true, Index: ct.LeafIndex(t.end), Timestamp: record.Timestamp}
			}
			t.end++
		}
	}
	return t.results[key], nil
}
