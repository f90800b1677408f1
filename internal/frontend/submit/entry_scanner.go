package submit

import (
	"context"
	"crypto/sha256"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

const maxScanCursorCount = 1024

// entryScanner runs one scan of a log at a time. A scan can outlast its request, so a retry resumes it.
type entryScanner struct {
	// lock guards cursors, each of which is the index below which the log lacks a precertificate.
	lock    *semaphore.Weighted
	cursors *simplelru.LRU[scanID, ct.TreeSize]
}

type scanID struct {
	shard              ct.ShardName
	key                ct.DedupKey
	precertificateHash [sha256.Size]byte
}

func newEntryScanner() entryScanner {
	cursors, _ := simplelru.NewLRU[scanID, ct.TreeSize](maxScanCursorCount, nil) // The size is positive.
	return entryScanner{lock: semaphore.NewWeighted(1), cursors: cursors}
}

// findLaterEntry returns the receipt of an entry that has the key and the precertificate of leaf. The
// entry lowestIndex has that key with another precertificate, and only an imported log has a key twice.
func (f *entryFinder) findLaterEntry(ctx context.Context, leaf ct.Leaf, lowestIndex ct.LeafIndex) (_ receipt, isFound bool, _ error) {
	scanner, precertificate := f.scanner, leaf.Entry().Precertificate
	id := scanID{f.shard, leaf.Key(), sha256.Sum256(precertificate)}
	checkpoint, err := f.tiles.ReadCheckpoint(ctx, id.shard)
	if err == nil {
		err = scanner.lock.Acquire(ctx, 1)
	}
	if err != nil {
		return receipt{}, false, refusal.IndexUnavailable.Wrap(err)
	}
	defer scanner.lock.Release(1)
	start, _ := scanner.cursors.Get(id)
	for start = max(start, ct.TreeSize(lowestIndex)+1); start < checkpoint.Size; scanner.cursors.Add(id, start) {
		result, err := f.index.Scan(ctx, id.shard, id.key, start, checkpoint.Size)
		if err != nil {
			return receipt{}, false, refusal.IndexUnavailable.Wrap(err)
		}
		if start = result.Watermark; !result.Found {
			continue
		}
		scanner.cursors.Add(id, ct.TreeSize(result.Index))
		logged, err := f.verifyDuplicate(ctx, leaf, result.Index, result.Timestamp)
		if err == nil {
			isFound, err = f.hasPrecertificate(ctx, result.Index, precertificate)
		}
		if isFound || err != nil {
			return logged, isFound, err
		}
		start = ct.TreeSize(result.Index) + 1
	}
	return receipt{}, false, nil
}
