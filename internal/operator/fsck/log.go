// Package fsck verifies a whole log against its signed checkpoint, and names each
// bad object. log.go checks what any static-ct-api log publishes, and shard.go
// and segments.go add every copy that a cluster keeps.
package fsck

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// maxProblemCount ends the check of a log that is gone rather than damaged.
	maxProblemCount = 100_000
	// tilesPerTask keeps all workers busy on a log of a few segments.
	tilesPerTask = 16
)

// Options configures a check.
type Options struct {
	Log         *ct.Log
	WorkerCount int
	StartPhase  staticlog.StartPhase
	// ReportProblem receives each distinct problem once. Calls do not overlap.
	ReportProblem func(error)
}

// Summary describes a check that has reached the end of the log.
type Summary struct {
	Checkpoint                ct.Checkpoint
	IssuerCount, ProblemCount int
	// EntryCount and EntryBytes cover the entries that match the checkpoint.
	EntryCount ct.TreeSize
	EntryBytes int64
}

type checker struct {
	Options
	source          staticlog.Source
	tree            *staticlog.Tree
	precertificates *staticlog.PrecertificateChecker

	mutex    sync.Mutex
	summary  Summary
	problems map[string]bool
	// issuers holds, for each fingerprint, the one call of checkIssuer.
	issuers map[ct.Fingerprint]func() error
	// unreadSegments are those whose tiles checkTiles reads.
	unreadSegments *roaring.Bitmap
	// digests is nil unless a deduplication index is checked.
	digests *keystore.Digests
}

// CheckLog verifies every tile and issuer of source. An error means that the check
// could not finish; bad objects go to options.ReportProblem.
func CheckLog(ctx context.Context, source staticlog.Source, options Options) (Summary, error) {
	c, err := newChecker(ctx, source, options)
	if err == nil {
		err = c.checkTiles(ctx)
	}
	return c.summary, err
}

func newChecker(ctx context.Context, source staticlog.Source, options Options) (c *checker, err error) {
	c = &checker{Options: options, source: source, problems: map[string]bool{}, issuers: map[ct.Fingerprint]func() error{}}
	c.precertificates = staticlog.NewPrecertificateChecker(source)
	if c.summary.Checkpoint, err = source.ReadCheckpoint(ctx, options.Log); err == nil {
		c.tree, err = staticlog.OpenTree(ctx, source, c.summary.Checkpoint.TreeHead, func(damage *staticlog.ObjectError) { c.addProblem(damage) })
	}
	if c.unreadSegments = roaring.New(); err == nil {
		c.unreadSegments.AddRange(0, uint64(c.tree.Size/ct.SegmentSize)+1)
	}
	return c, err
}

func (c *checker) addProblem(problem error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if text := problem.Error(); !c.problems[text] {
		c.problems[text] = true
		c.summary.ProblemCount++
		c.ReportProblem(problem)
	}
}

// splitErrors undoes errors.Join.
func splitErrors(err error) []error {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return joined.Unwrap()
	} else if err == nil {
		return nil
	}
	return []error{err}
}

// reportObjectErrors reports the bad objects in err, and returns any other error.
func (c *checker) reportObjectErrors(err error) error {
	for _, cause := range splitErrors(err) {
		damage, isDamage := errors.AsType[*staticlog.ObjectError](cause)
		if !isDamage {
			return cause
		}
		c.addProblem(damage)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.summary.ProblemCount >= maxProblemCount {
		return fmt.Errorf("stopped after %d problems", maxProblemCount)
	}
	return nil
}

// checkTiles reads every data tile of c.unreadSegments. Authenticating them reads their hash tiles.
func (c *checker) checkTiles(ctx context.Context) error {
	const tasksPerSegment = ct.TileWidth / tilesPerTask
	segments, tileCount := c.unreadSegments.ToArray(), ct.CountTiles(c.tree.Size, 0)
	// The last segment is partial or empty, and always unread.
	advance := c.StartPhase("tiles", ct.TreeSize(len(segments)-1)*ct.SegmentSize+c.tree.Size%ct.SegmentSize)
	return parallel.VisitRange(ctx, c.WorkerCount, 0, uint64(len(segments))*tasksPerSegment, func(ctx context.Context, task uint64) error {
		start := uint64(segments[task/tasksPerSegment])*ct.TileWidth + task%tasksPerSegment*tilesPerTask
		for index := start; index < min(start+tilesPerTask, tileCount); index++ {
			tile := ct.GetTile(c.tree.Size, 0, index)
			if err := c.checkTile(ctx, tile); err != nil {
				return err
			}
			advance(ct.TreeSize(tile.Width))
		}
		return nil
	})
}

func (c *checker) checkTile(ctx context.Context, tile ct.Tile) error {
	tile.Kind = ct.DataTile
	content, leaves, err := c.tree.ReadEntries(ctx, tile.Index)
	if err != nil {
		return c.reportObjectErrors(err)
	}
	var digests keystore.Digests
	for _, leaf := range leaves {
		if err := c.checkUnhashedFields(ctx, tile, leaf); err != nil {
			return err
		}
		if c.digests != nil {
			digests.Add(segment.IndexedKey{Key: leaf.Key(), Index: leaf.Index(), Timestamp: leaf.Timestamp()})
		}
	}
	c.addEntries(ct.TreeSize(len(leaves)), int64(len(content)), &digests)
	return nil
}

// addEntries counts entries that match the checkpoint.
func (c *checker) addEntries(entryCount ct.TreeSize, byteCount int64, digests *keystore.Digests) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.EntryCount += entryCount
	c.summary.EntryBytes += byteCount
	if c.digests != nil {
		for partition, digest := range digests {
			c.digests[partition].Merge(digest)
		}
	}
}

// checkUnhashedFields checks the chain and the precertificate, which no leaf hash covers.
func (c *checker) checkUnhashedFields(ctx context.Context, tile ct.Tile, leaf ct.Leaf) error {
	for fingerprint := range leaf.Fingerprints() {
		if err := c.checkIssuerOnce(ctx, fingerprint); err != nil {
			return err
		}
	}
	if err := c.precertificates.CheckLeaves(ctx, tile, leaf); err != nil {
		return c.reportObjectErrors(err)
	}
	return nil
}

func (c *checker) checkIssuerOnce(ctx context.Context, fingerprint ct.Fingerprint) error {
	c.mutex.Lock()
	check := c.issuers[fingerprint]
	if check == nil {
		check = sync.OnceValue(func() error { return c.checkIssuer(ctx, fingerprint) })
		c.issuers[fingerprint] = check
		c.summary.IssuerCount++
	}
	c.mutex.Unlock()
	return check()
}

func (c *checker) checkIssuer(ctx context.Context, fingerprint ct.Fingerprint) error {
	_, err := c.source.ReadIssuer(ctx, fingerprint)
	return c.reportObjectErrors(err)
}
