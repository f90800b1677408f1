package stress

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// MeasureCombinedInputs gives the first node the clients of MeasureUnreadStreams, MeasureLargeTile and
// MeasureSaturatedLink at once, while a CA submits large leaves under large new issuers.
func (b *Benchmark) MeasureCombinedInputs(ctx context.Context, connectionCount int, large LargeTileOptions, link LinkOptions) error {
	// tileCount tiles of 1 MB fill the caches.
	const tileCount, paddingBytes, largeChainRate = 96, 3700, 20
	err := errors.Join(b.enableTLS(ctx), b.appendPrecertificates(ctx, ct.TileWidth, large.PaddingBytes), b.appendPrecertificates(ctx, tileCount*ct.TileWidth, paddingBytes))
	if err != nil {
		return err
	}
	var openedCount atomic.Int64
	openStreams, err := b.newStreamOpener(connectionCount, &openedCount)
	if err != nil {
		return err
	}
	options := b.newWorkload("p256", largeChainRate)
	options.Duration = 0
	options.SizeOptions = load.SizeOptions{LargeLeafShare: 1, LeafPaddingBytes: 90_000, NewIssuerShare: 1, IssuerPaddingBytes: 90_000}
	largeChains, err := b.Cluster.StartLoad(ctx, options)
	if err != nil {
		return err
	}
	readers := &readerGroup{benchmark: b, link: link.newLimiter()}
	err = readers.runPhase(ctx, "combined", connectionCount+large.ReaderCount+link.ReaderCount, func(ctx context.Context, index int) {
		switch {
		case index < connectionCount:
			openStreams(ctx, index)
		case index < connectionCount+large.ReaderCount:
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

func (o LinkOptions) newLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(o.MegabitsPerSecond)*1e6/8, 8*linkPacketBytes)
}
