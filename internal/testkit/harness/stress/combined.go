package stress

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// MeasureCombinedInputs gives the first node the clients of MeasureUnreadStreams, MeasureLargeTile and
// MeasureSaturatedLink at once, and stalled uploads. Meanwhile a CA submits large leaves under large new issuers.
// scale multiplies the clients and that rate.
func (b *Benchmark) MeasureCombinedInputs(ctx context.Context, scale, connectionCount int, large LargeTileOptions, link LinkOptions) error {
	// tileCount tiles of 1 MB fill the caches.
	const tileCount, paddingBytes, largeChainRate = 96, 3700, 20
	// uploadCount bodies fill the memory for submissions.
	uploadCount := 300 * scale
	connectionCount, large.ReaderCount, link.ReaderCount = scale*connectionCount, scale*large.ReaderCount, scale*link.ReaderCount
	err := errors.Join(b.enableTLS(ctx), b.appendPrecertificates(ctx, ct.TileWidth, large.PaddingBytes), b.appendPrecertificates(ctx, tileCount*ct.TileWidth, paddingBytes))
	if err != nil {
		return err
	}
	var openedCount atomic.Int64
	openStreams, err := b.newStreamOpener(connectionCount, &openedCount)
	if err != nil {
		return err
	}
	options := b.newWorkload("p256", float64(scale*largeChainRate))
	options.Duration = 0
	options.SizeOptions = load.SizeOptions{LargeLeafShare: 1, LeafPaddingBytes: 90_000, NewIssuerShare: 1, IssuerPaddingBytes: 90_000}
	largeChains, err := b.Cluster.StartLoad(ctx, options)
	if err != nil {
		return err
	}
	readers := &readerGroup{benchmark: b, link: link.newLimiter()}
	err = readers.runPhase(ctx, "combined", connectionCount+uploadCount+large.ReaderCount+link.ReaderCount, func(ctx context.Context, index int) {
		switch {
		case index < connectionCount:
			openStreams(ctx, index)
		case index < connectionCount+uploadCount:
			b.runStalledUploads(ctx)
		case index < connectionCount+uploadCount+large.ReaderCount:
			readers.runReader(ctx, 0, selectLargeTileRequest)
		default:
			readers.runReader(ctx, 0, func() (string, string) {
				tileIndex := 1 + rand.IntN(tileCount)
				if index%4 == 0 {
					return http.MethodGet, fmt.Sprintf("ct/v1/get-entries?start=%d&end=%d", tileIndex*ct.TileWidth, (tileIndex+1)*ct.TileWidth-1)
				}
				return http.MethodGet, fmt.Sprintf("tile/data/%03d", tileIndex)
			})
		}
	})
	report, stopErr := largeChains.Stop()
	if stopErr == nil {
		fmt.Fprintf(b.Output, "%d HTTP/2 connections opened; %d of %d large chains received a receipt\n", openedCount.Load(), report.Receipts, report.Submissions)
	}
	return errors.Join(err, stopErr)
}

// runStalledUploads sends the first node all but the end of the largest body, until ctx ends.
func (b *Benchmark) runStalledUploads(ctx context.Context) {
	const bodyBytes = 512 << 10
	target, _ := url.Parse(b.Cluster.Target.Logs[0].Endpoints[0].SubmissionPrefix + "ct/v1/add-pre-chain") // The load has parsed it.
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n", target.Path, target.Host, bodyBytes)
	request = append(request, make([]byte, bodyBytes-1)...)
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = retryDelay {
		sendAndStall(ctx, &tls.Dialer{Config: b.clientTLS}, target.Host, request, func() {})
	}
}

func (o LinkOptions) newLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(o.MegabitsPerSecond)*1e6/8, 8*linkPacketBytes)
}
