package stress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// maxNodeBytes is enforced with RLIMIT_DATA, which needs no privilege. It is stricter than
	// a limit on resident memory, because it also counts the pages that the runtime has returned.
	maxNodeBytes = 1 << 30
	// threadStackBytes replaces the 8 MiB per thread that a build with cgo maps, and that
	// RLIMIT_DATA would count. A release is built without cgo, and maps none.
	threadStackBytes = 256 << 10
	// retryDelay is the Retry-After of a refusal.
	retryDelay = time.Second
	// linkPacketBytes is a reader's turn on the shared link.
	linkPacketBytes = 32 << 10
)

// LimitResources makes Run restart the nodes under a memory cap, and with at most
// descriptorCount open files unless that is 0.
func (b *Benchmark) LimitResources(descriptorCount int) {
	b.nodePrefix = []string{"prlimit", fmt.Sprint("--data=", maxNodeBytes), fmt.Sprint("--stack=", threadStackBytes)}
	if descriptorCount > 0 {
		b.nodePrefix = append(b.nodePrefix, fmt.Sprint("--nofile=", descriptorCount))
	}
}

// requireReceipts runs clientCount calls of runClient for the length of a phase. It fails unless
// all nodes survive, and every fresh precertificate gets its receipt in time.
func (b *Benchmark) requireReceipts(ctx context.Context, clientCount int, runClient func(ctx context.Context, index int)) error {
	options := b.newWorkload("p256", b.Rate)
	options.PrecertificateShare = 1
	if err := b.writeCorpus(ctx, &options, countLeaves(options)); err != nil {
		return err
	}
	result, err := b.runPhase(ctx, options, b.saveProfile, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, b.Duration)
		defer cancel()
		var clients sync.WaitGroup
		for index := range clientCount {
			clients.Go(func() { runClient(ctx, index) })
		}
		clients.Wait()
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(b.Output, "precertificates: %s, lost issuance %.3f s, %d refusals, %d transport errors\n%s\n",
		formatLatency(result.Latency), result.LostIssuanceSeconds, result.Refusals, result.TransportErrors, result.formatUsage())
	if result.LostIssuanceSeconds > 0 {
		return fmt.Errorf("lost issuance is %.3f s, expected 0", result.LostIssuanceSeconds)
	}
	return nil
}

// appendPrecertificates logs entryCount precertificates, each with paddingBytes random bytes.
func (b *Benchmark) appendPrecertificates(ctx context.Context, entryCount, paddingBytes int) error {
	const connectionCount = 8
	options := b.newWorkload("p256", 0)
	options.Connections, options.Duration, options.PrecertificateShare = connectionCount, 0, 1
	options.LargeLeafShare, options.LeafPaddingBytes = 1, max(paddingBytes, 1)
	if err := b.writeCorpus(ctx, &options, entryCount); err != nil {
		return err
	}
	report, err := b.Cluster.RunLoad(ctx, options)
	if err == nil && report.Receipts != int64(entryCount) {
		err = fmt.Errorf("%d of %d precertificates received a receipt: %s", report.Receipts, entryCount, report.FirstError)
	}
	return err
}

// readerGroup is a set of clients that read in a loop, each on its own connection.
type readerGroup struct {
	benchmark *Benchmark
	// link, if set, is the bandwidth that the readers share.
	link *rate.Limiter
	// interval is the pause after a complete response.
	interval time.Duration

	completedCount, refusedCount, disconnectedCount, abortedCount, byteCount atomic.Int64
}

// runReader requests the paths that selectRequest returns from one node, until ctx ends.
func (g *readerGroup) runReader(ctx context.Context, nodeIndex int, selectRequest func() (method, path string)) {
	var dialer net.Dialer
	if g.link != nil {
		dialer.Control = limitSocketBuffers
	}
	transport := &http.Transport{DisableCompression: true, DialContext: dialer.DialContext, TLSClientConfig: g.benchmark.clientTLS}
	defer transport.CloseIdleConnections()
	endpoints := g.benchmark.Cluster.Target.Logs[0].Endpoints
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		method, path := selectRequest()
		counter := g.sendRequest(ctx, transport, method, endpoints[nodeIndex%len(endpoints)].MonitoringPrefix+path)
		if ctx.Err() != nil {
			return
		}
		counter.Add(1)
		if delay = retryDelay; counter == &g.completedCount {
			delay = g.interval
		}
	}
}

// limitSocketBuffers keeps loopback from taking whole responses at once, which a saturated link would not.
func limitSocketBuffers(_, _ string, socket syscall.RawConn) (err error) {
	// The sender's buffer grows with the receive window. Hundreds of readers of one link each have a window of a few segments.
	const ethernetSegmentBytes, receiveBufferBytes = 1460, 8 << 10
	controlErr := socket.Control(func(descriptor uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, ethernetSegmentBytes))
	})
	return errors.Join(controlErr, err)
}

// sendRequest returns the counter of the outcome.
func (g *readerGroup) sendRequest(ctx context.Context, transport *http.Transport, method, url string) *atomic.Int64 {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return &g.abortedCount
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return &g.disconnectedCount
	}
	defer response.Body.Close()
	for err == nil {
		var count int64
		count, err = io.CopyN(io.Discard, response.Body, linkPacketBytes)
		g.byteCount.Add(count)
		if g.link != nil {
			wait.Sleep(ctx, g.link.ReserveN(time.Now(), int(count)).Delay())
		}
	}
	switch {
	case errors.Is(err, io.EOF) && response.StatusCode == http.StatusOK:
		return &g.completedCount
	case response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests:
		return &g.refusedCount
	default:
		return &g.abortedCount
	}
}

// runPhase is requireReceipts, and also fails unless every response that began was complete.
func (g *readerGroup) runPhase(ctx context.Context, name string, readerCount int, runClient func(ctx context.Context, index int)) error {
	b := g.benchmark
	fmt.Fprintf(b.Output, "== %s\n", name)
	err := b.requireReceipts(ctx, readerCount, runClient)
	fmt.Fprintf(b.Output, "reads: %d complete, %d refused, %d without a response, %d aborted, %.0f MB/s\n", g.completedCount.Load(),
		g.refusedCount.Load(), g.disconnectedCount.Load(), g.abortedCount.Load(), float64(g.byteCount.Load())/1e6/b.Duration.Seconds())
	if g.abortedCount.Load() > 0 || g.completedCount.Load() == 0 {
		err = errors.Join(err, fmt.Errorf("%s: expected complete responses, and no aborted one", name))
	}
	return err
}

// MeasurePollers has pollerCount clients per node read the checkpoint every second.
func (b *Benchmark) MeasurePollers(ctx context.Context, pollerCount int) error {
	pollers := &readerGroup{benchmark: b, interval: time.Second}
	return pollers.runPhase(ctx, "pollers", pollerCount*len(b.Cluster.Nodes), func(ctx context.Context, index int) {
		pollers.runReader(ctx, index, func() (string, string) { return http.MethodGet, "checkpoint" })
	})
}

// LinkOptions describes readers that saturate one node's link.
type LinkOptions struct {
	ReaderCount, MegabitsPerSecond int
}

// MeasureSaturatedLink reads tiles of 1 MB, and then ordinary entries with a quarter of the readers.
func (b *Benchmark) MeasureSaturatedLink(ctx context.Context, options LinkOptions) error {
	const tileCount, paddingBytes = 8, 3700
	err := errors.Join(b.appendPrecertificates(ctx, tileCount*ct.TileWidth, paddingBytes), b.appendPrecertificates(ctx, tileCount*ct.TileWidth, 0))
	if err != nil {
		return err
	}
	runPhase := func(name string, readerCount int, formatPath func(tileIndex int) string) error {
		readers := &readerGroup{benchmark: b, link: options.newLimiter()}
		return readers.runPhase(ctx, name, readerCount, func(ctx context.Context, _ int) {
			readers.runReader(ctx, 0, func() (string, string) { return http.MethodGet, formatPath(rand.IntN(tileCount)) })
		})
	}
	return errors.Join(
		runPhase("tiles", options.ReaderCount, func(tileIndex int) string { return fmt.Sprintf("tile/data/%03d", tileIndex) }),
		runPhase("get-entries", options.ReaderCount/4, func(tileIndex int) string {
			start := (tileCount + tileIndex) * ct.TileWidth
			return fmt.Sprintf("ct/v1/get-entries?start=%d&end=%d", start, start+ct.TileWidth-1)
		}))
}

// LargeTileOptions describes one tile of large precertificates, and its readers on each node.
type LargeTileOptions struct {
	PaddingBytes, ReaderCount int
}

// MeasureLargeTile reads the tile in every way, before and after it is sealed.
func (b *Benchmark) MeasureLargeTile(ctx context.Context, options LargeTileOptions) error {
	if err := b.appendPrecertificates(ctx, ct.TileWidth, options.PaddingBytes); err != nil {
		return err
	}
	runPhases := func(state string) error {
		readerCount := options.ReaderCount * len(b.Cluster.Nodes)
		heads, downloads := &readerGroup{benchmark: b}, &readerGroup{benchmark: b}
		err := heads.runPhase(ctx, state+", HEAD of partial widths", readerCount, func(ctx context.Context, index int) {
			heads.runReader(ctx, index, func() (string, string) { return http.MethodHead, fmt.Sprint("tile/data/000.p/", selectPartialWidth()) })
		})
		if err != nil {
			return err
		}
		return downloads.runPhase(ctx, state+", GET of every form", readerCount, func(ctx context.Context, index int) {
			downloads.runReader(ctx, index, selectLargeTileRequest)
		})
	}
	if err := runPhases("unsealed"); err != nil {
		return err
	}
	if _, err := b.fillLog(ctx, ct.SegmentSize+ct.TileWidth); err != nil {
		return err
	}
	return runPhases("sealed")
}

func selectPartialWidth() int { return 1 + rand.IntN(ct.TileWidth-1) }

// selectLargeTileRequest reads the first data tile in a random form.
func selectLargeTileRequest() (method, path string) {
	width := selectPartialWidth()
	paths := []string{
		"tile/data/000", fmt.Sprint("tile/data/000.p/", width), fmt.Sprint("tile/names/000.p/", width),
		fmt.Sprint("ct/v1/get-entries?end=255&start=", width),
	}
	return http.MethodGet, paths[rand.IntN(len(paths))]
}
