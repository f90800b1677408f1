package mirror

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Tile pairs are uploaded in rounds. A round divides them among the uploaders, and the next divides those that
// remain among the uploaders that finished. Each is compared only with the others, so a slow bucket
// or a slow shared link causes no repeated upload. See journal/tile-uploads.md.
const (
	// pairsPerUploader are in flight. At 150 ms for each pair, one uploader carries 100,000 entries/s.
	pairsPerUploader = 64
	// Once half of the uploaders have finished, the others get as much time again, and at least minStragglerTimeout.
	minStragglerTimeout = time.Second
	// exclusionDuration is how long an uploader that failed a round gets no tiles.
	exclusionDuration = 15 * time.Second
)

// Uploader is a node that calls TileWriter.UploadPair for this bucket.
type Uploader struct {
	Name       topology.NodeName
	UploadPair func(context.Context, TilePair) ([]ct.Fingerprint, error)
}

// distributor uploads the tile pairs of one shard. Calls must not overlap.
type distributor struct {
	// listUploaders may be nil. local is used only when it yields no uploader that works.
	listUploaders func() []Uploader
	local         TileWriter
	// exclusionEnds has the uploaders that are excluded.
	exclusionEnds map[topology.NodeName]time.Time
}

// share is one uploader's part of a round.
type share struct {
	Uploader
	queue chan TilePair
	// completed has the indexes of the uploaded pairs.
	completed sync.Map
	err       error
}

// uploadPairs calls addIssuers concurrently.
func (d *distributor) uploadPairs(ctx context.Context, pairs []TilePair, addIssuers func([]ct.Fingerprint)) error {
	for uploaders := d.selectUploaders(); len(pairs) > 0 && len(uploaders) > 0; {
		shares := d.runRound(ctx, uploaders, pairs, addIssuers)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		uploaders = nil
		for _, finished := range shares {
			pairs = slices.DeleteFunc(pairs, func(pair TilePair) bool {
				_, isCompleted := finished.completed.Load(pair.Index)
				return isCompleted
			})
			if finished.err == nil {
				uploaders = append(uploaders, finished.Uploader)
				continue
			}
			slog.Info("other nodes upload a node's share of the tiles", "shard", d.local.name, "uploader", finished.Name, "error", finished.err)
			d.exclusionEnds[finished.Name] = time.Now().Add(exclusionDuration)
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	return d.runRound(ctx, []Uploader{{UploadPair: d.local.UploadPair}}, pairs, addIssuers)[0].err
}

func (d *distributor) selectUploaders() []Uploader {
	if d.listUploaders == nil {
		return nil
	}
	for name, endTime := range d.exclusionEnds {
		if time.Now().After(endTime) {
			delete(d.exclusionEnds, name)
		}
	}
	return slices.DeleteFunc(d.listUploaders(), func(uploader Uploader) bool { return !d.exclusionEnds[uploader.Name].IsZero() })
}

// runRound returns one share for each uploader. Its error is nil only if all its pairs are uploaded.
func (d *distributor) runRound(ctx context.Context, uploaders []Uploader, pairs []TilePair, addIssuers func([]ct.Fingerprint)) []*share {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	shares, results := make([]*share, len(uploaders)), make(chan error, len(uploaders))
	var failureCount atomic.Int64
	for i, uploader := range uploaders {
		started := &share{Uploader: uploader, queue: make(chan TilePair, len(pairs))}
		shares[i] = started
		go func() {
			if started.err = started.uploadQueue(ctx, addIssuers); started.err != nil {
				failureCount.Add(1)
			}
			results <- started.err
		}()
	}
	for _, pair := range pairs {
		if failureCount.Load() == int64(len(shares)) || d.local.bucket.Scheduler.WaitForTurn(ctx, scheduler.Mirror, ct.TileWidth) != nil {
			break
		}
		shares[pair.Index%uint64(len(shares))].queue <- pair // The tile's relay has the same position.
	}
	for _, dispatched := range shares {
		close(dispatched.queue)
	}
	var stragglerTimer *time.Timer
	for successCount, pendingCount := 0, len(shares); pendingCount > 0; {
		if pendingCount--; <-results == nil {
			successCount++
		}
		if stragglerTimer == nil && successCount >= pendingCount {
			stragglerTimer = time.AfterFunc(max(minStragglerTimeout, time.Since(startTime)), cancel)
		}
	}
	stragglerTimer.Stop()
	return shares
}

// uploadQueue returns once the queue is closed and empty, or after the first failure.
func (s *share) uploadQueue(ctx context.Context, addIssuers func([]ct.Fingerprint)) error {
	uploads, ctx := errgroup.WithContext(ctx)
	for range pairsPerUploader {
		uploads.Go(func() error {
			for {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case pair, isOpen := <-s.queue:
					if !isOpen {
						return ctx.Err()
					}
					issuers, err := s.UploadPair(ctx, pair)
					if err != nil {
						return err
					}
					addIssuers(issuers)
					s.completed.Store(pair.Index, nil)
				}
			}
		})
	}
	return uploads.Wait()
}
