package submit

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

// searchDepth says how many entries with one key a search compares. Only an imported log has a key twice.
type searchDepth uint8

const (
	searchFirstEntry searchDepth = iota
	searchAllEntries
)

// entryFinder finds the logged entries of one shard. It proves the inclusion of each that it returns.
type entryFinder struct {
	shard   ct.ShardName
	index   Index
	tiles   *tiles.Reader
	scanner entryScanner
	lookups lookupBatcher
	tail    tailIndex
}

// newEntryFinder takes a scanner that all shards share.
func newEntryFinder(shard ct.ShardName, options Options, scanner entryScanner) *entryFinder {
	return &entryFinder{
		shard: shard, index: options.Index, tiles: options.Tiles, scanner: scanner,
		lookups: lookupBatcher{lookUp: func(ctx context.Context, keys []ct.DedupKey) ([]dedup.Result, error) {
			return options.Index.Lookup(ctx, shard, keys)
		}},
		tail: tailIndex{shard: shard, readKeys: options.ReadKeys, lock: semaphore.NewWeighted(1)},
	}
}

// lookUpKey batches only the lookups that need a disk or another node. A hit is untrusted.
func (f *entryFinder) lookUpKey(ctx context.Context, key ct.DedupKey) (dedup.Result, error) {
	if results := f.index.LookupInMemory(f.shard, []ct.DedupKey{key}); results != nil {
		return results[0], nil
	}
	result, err := f.lookups.lookUpKey(ctx, key)
	if err != nil {
		return dedup.Result{}, refusal.IndexUnavailable.Wrap(err)
	}
	return result, nil
}

// verifyHit is like verifyDuplicate, and reports a false hit to the index.
func (f *entryFinder) verifyHit(ctx context.Context, leaf ct.Leaf, hit dedup.Result) (receipt, error) {
	logged, err := f.verifyDuplicate(ctx, leaf, hit.Index, hit.Timestamp)
	if errors.Is(err, tiles.ErrNotIncluded) || errors.Is(err, tiles.ErrNotFound) {
		f.index.ReportFalseHit(f.shard, leaf.Key(), hit)
	}
	return logged, err
}

// verifyDuplicate checks an untrusted index and timestamp. The leaf hash covers
// everything that the receipt signs.
func (f *entryFinder) verifyDuplicate(ctx context.Context, leaf ct.Leaf, index ct.LeafIndex, timestamp ct.Timestamp) (receipt, error) {
	leaf.Assign(index, timestamp)
	if err := f.tiles.VerifyInclusion(ctx, f.shard, index, leaf.Hash()); err != nil {
		return receipt{}, refusal.DuplicateUnverified.Wrap(err)
	}
	return receipt{leaf: leaf, isDuplicate: true}, nil
}

// findLoggedEntry returns the receipt of the first of leaves that the log holds. Unlike a lookup, it
// covers the entries above the watermark without the sequencer, which would log an absent one.
func (f *entryFinder) findLoggedEntry(ctx context.Context, leaves iter.Seq[ct.Leaf], depth searchDepth) (logged receipt, isFound bool, err error) {
	var checkpoint ct.Checkpoint
	var ownTBS []byte
	for leaf := range leaves {
		entry := leaf.Entry()
		if ownTBS == nil {
			ownTBS = entry.Certificate
		}
		logged, isFound, err = f.findLeaf(ctx, leaf, &checkpoint)
		// Another precertificate can have the same re-encoded TBSCertificate.
		if isFound && err == nil && !bytes.Equal(entry.Certificate, ownTBS) {
			isFound, err = f.hasPrecertificate(ctx, logged.leaf.Index(), entry.Precertificate)
			if !isFound && err == nil && depth == searchAllEntries {
				logged, isFound, err = f.findLaterEntry(ctx, leaf, logged.leaf.Index())
			}
		}
		if isFound || err != nil {
			return logged, isFound, err
		}
	}
	return receipt{}, false, nil
}

// hasPrecertificate ignores the signature, which the key of an entry does not cover either.
func (f *entryFinder) hasPrecertificate(ctx context.Context, index ct.LeafIndex, precertificate []byte) (bool, error) {
	encoded, err := f.tiles.ReadEntry(ctx, f.shard, index)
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
func (f *entryFinder) findLeaf(ctx context.Context, leaf ct.Leaf, checkpoint *ct.Checkpoint) (logged receipt, isFound bool, _ error) {
	key := leaf.Key()
	result, err := f.lookUpKey(ctx, key)
	if err != nil {
		return receipt{}, false, err
	}
	if result.Found {
		logged, err = f.verifyHit(ctx, leaf, result)
		return logged, true, err
	}
	if checkpoint.Timestamp == 0 {
		if *checkpoint, err = f.tiles.ReadCheckpoint(ctx, f.shard); err != nil {
			return receipt{}, false, refusal.IndexUnavailable.Wrap(err)
		}
	}
	if result, err = f.tail.findKey(ctx, key, result.Watermark, checkpoint.Size); err != nil {
		return receipt{}, false, refusal.IndexUnavailable.Wrap(err)
	}
	if result.Found {
		logged, err = f.verifyDuplicate(ctx, leaf, result.Index, result.Timestamp)
		return logged, true, err
	}
	return receipt{}, false, nil
}
