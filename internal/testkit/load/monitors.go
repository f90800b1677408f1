package load

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// The kinds of reader, which are the keys of Report.Readers.
const (
	readerTailing = "tailing"
	readerBulk    = "bulk"
	readerPoller  = "poller"
	readerProbe   = "probe"
)

var readerKinds = []string{readerTailing, readerBulk, readerPoller, readerProbe}

const (
	// probesPerIssuerRead is how many probes there are for each that also reads an issuer.
	probesPerIssuerRead = 7
	// A tailing monitor uses one more connection for each tilesPerConnection new tiles.
	tilesPerConnection, maxMonitorConnections = 32, 32
)

// startReaders spreads the readers of each kind evenly over logs, endpoints and
// phases, where a phase is a fraction of the poll interval or of the log.
func (r *run) startReaders(ctx context.Context) {
	start := func(kind string, count int, read func(*reader, context.Context, float64)) {
		for i := range count {
			r.background.Go(func() {
				monitor := r.newReader(kind, i, i)
				monitor.weights = r.readWeights
				read(monitor, ctx, float64(i)/float64(count))
				monitor.counters.addFinishedReader(monitor.entryCount)
			})
		}
	}
	start(readerTailing, r.options.TailingMonitors, (*reader).followTail)
	start(readerBulk, r.options.BulkMonitors, (*reader).downloadRepeatedly)
	start(readerPoller, r.options.Pollers, func(poller *reader, ctx context.Context, phase float64) {
		poller.pollCheckpoints(ctx, phase, func(int64) {})
	})
}

// pollCheckpoints changes endpoint after each checkpoint, so that one node must
// serve what another has published.
func (r *reader) pollCheckpoints(ctx context.Context, phase float64, visit func(size int64)) {
	interval := r.options.PollInterval
	for next := time.Duration(phase * float64(interval)); r.sleepUntil(ctx, next); next = max(next+interval, time.Since(r.start)) {
		if size, ok := r.readTreeSize(ctx); ok {
			if r.weights == nil {
				r.advanceEndpoint()
			}
			visit(size)
		}
	}
}

func (r *reader) followTail(ctx context.Context, phase float64) {
	position := int64(-1)
	r.pollCheckpoints(ctx, phase, func(size int64) {
		if position >= 0 && size > position {
			r.readNewTiles(ctx, tlog.NewTiles(history.TileHeight, position, size))
		}
		position = max(position, size)
	})
}

// readNewTiles reads over more connections when there are many tiles. Over one, round trips would limit a monitor to less than a busy log's rate.
func (r *reader) readNewTiles(ctx context.Context, tiles []tlog.Tile) {
	connectionCount := min(1+len(tiles)/tilesPerConnection, maxMonitorConnections)
	r.runWorkers(connectionCount, func(worker *reader, workerIndex int) {
		for index := workerIndex; index < len(tiles); index += connectionCount {
			worker.readTile(ctx, tiles[index])
		}
	})
}

// runWorkers calls read concurrently on workerCount copies of r, and adds their entries to r.
func (r *reader) runWorkers(workerCount int, read func(worker *reader, workerIndex int)) {
	workers := slices.Repeat([]reader{*r}, workerCount)
	var group sync.WaitGroup
	for i := range workers {
		workers[i].entryCount = 0
		workers[i].retryTimes = maps.Clone(r.retryTimes)
		group.Go(func() { read(&workers[i], i) })
	}
	group.Wait()
	for _, worker := range workers {
		r.entryCount += worker.entryCount
	}
	r.endpoint = workers[0].endpoint
}

// downloadRepeatedly reads all full tiles in order, beginning each pass at phase.
// The seed rotates the log, so that concurrent runs start at different tiles too.
func (r *reader) downloadRepeatedly(ctx context.Context, phase float64) {
	limiter := rate.NewLimiter(rate.Inf, 1)
	if tileRate := r.options.BulkRate / history.TileWidth; tileRate > 0 {
		limiter = rate.NewLimiter(rate.Limit(tileRate), 1+int(tileRate/4))
	}
	for ctx.Err() == nil {
		size, _ := r.readTreeSize(ctx)
		tileCount := size / history.TileWidth
		if tileCount == 0 {
			r.waitBeforeRetry(ctx)
		}
		first := int64(phase*float64(tileCount)) + int64(r.options.Seed&math.MaxInt32)
		connectionCount := r.options.BulkConnections
		r.runWorkers(connectionCount, func(worker *reader, workerIndex int) {
			for i := int64(workerIndex); i < tileCount && wait.Sleep(ctx, limiter.Reserve().Delay()); i += int64(connectionCount) {
				worker.readTile(ctx, tlog.Tile{H: history.TileHeight, N: (first + i) % tileCount, W: history.TileWidth})
			}
		})
	}
}

// probeAfterReceipt reads from an endpoint other than the one that just returned a receipt.
func (r *run) probeAfterReceipt(ctx context.Context, logged *leaf, endpoint int) {
	number := int(r.probeCount.Add(1))
	otherCount := max(len(r.logs[0].Endpoints)-1, 1)
	probe := r.newReader(readerProbe, logged.Log, endpoint+1+number%otherCount)
	if _, ok := probe.readTreeSize(ctx); ok && number%probesPerIssuerRead == 1 {
		fingerprint := r.issuers[logged.Issuer].fingerprints[:sha256.Size]
		if logged.Subordinate != nil {
			fingerprint = history.Digest(logged.Subordinate)
		}
		probe.readPath(ctx, history.KindIssuer, "issuer/"+hex.EncodeToString(fingerprint))
	}
}

// readFinalCheckpoints ends a record with a checkpoint of each log that must cover all its receipts.
func (r *run) readFinalCheckpoints(ctx context.Context) {
	if r.events == nil {
		return
	}
	probe := r.newReader(readerProbe, 0, 0)
	for probe.log = range r.logs {
		for range r.logs[0].Endpoints {
			if _, ok := probe.readTreeSize(ctx); ok {
				break
			}
		}
	}
}
