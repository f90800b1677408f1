package stress

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	// sealingDelay lets the nodes seal and index the initial entries.
	sealingDelay     = 3 * time.Second
	evictionInterval = 100 * time.Millisecond
	// maxPendingSubmissions keeps the client below 20,000 file descriptors.
	maxPendingSubmissions = 3600
	// zipfDuplicateShare of duplicates repeat popular entries; the others go through the log in order.
	zipfDuplicateShare = 0.75
)

// ReadOptions describes a log and its monitors.
type ReadOptions struct {
	EntryCount, MonitorCount int
}

// MixedOptions describes the traffic that competes with fresh precertificates.
type MixedOptions struct {
	PollerCount, StalledCount int
	DuplicateRate             float64
}

// fillLog logs entryCount entries and returns their corpus.
func (b *Benchmark) fillLog(ctx context.Context, entryCount int) (corpusFile string, err error) {
	options, err := b.newSaturation(ctx, "p256", entryCount)
	if err != nil {
		return "", err
	}
	_, err = b.Cluster.RunLoad(ctx, options)
	wait.Sleep(ctx, sealingDelay)
	return options.CorpusFile, err
}

// MeasureBulkReads measures the CPU time of downloads from the page cache.
func (b *Benchmark) MeasureBulkReads(ctx context.Context, reads ReadOptions) error {
	if _, err := b.fillLog(ctx, reads.EntryCount); err != nil {
		return err
	}
	options := b.newWorkload("p256", 0)
	options.BulkMonitors = reads.MonitorCount
	result, err := b.runPhase(ctx, options, b.saveProfile)
	if err != nil {
		return err
	}
	bulk := result.Readers["bulk"]
	fmt.Fprintf(b.Output, "%.0f entries per CPU-second, %.0f entries/s, %d failures\n%s\n",
		float64(bulk.Entries)/result.CPUSeconds, bulk.EntriesPerSecond, bulk.Failures, result.formatUsage())
	return nil
}

// MeasureMixedTraffic submits fresh precertificates beside unthrottled monitors,
// pollers, stalled connections and duplicates, all from one address. It evicts the
// segments from the page cache throughout.
func (b *Benchmark) MeasureMixedTraffic(ctx context.Context, reads ReadOptions, mixed MixedOptions) (err error) {
	fresh := b.newWorkload("mix", b.Rate)
	fresh.PrecertificateShare, fresh.MaxPending = 1, maxPendingSubmissions/2
	fresh.BulkMonitors, fresh.Pollers, fresh.StalledConnections = reads.MonitorCount, mixed.PollerCount, mixed.StalledCount
	if err := b.writeCorpus(ctx, &fresh, countLeaves(fresh)); err != nil {
		return err
	}
	// Duplicates are not retried, so that their rate is constant. They begin before
	// the other traffic and end after it.
	duplicates := b.newWorkload("p256", mixed.DuplicateRate)
	duplicateCount := mixed.DuplicateRate * (b.Duration + attemptTimeout).Seconds()
	duplicates.DuplicateShare = max(zipfDuplicateShare, 1-float64(reads.EntryCount)/duplicateCount)
	duplicates.Duration, duplicates.RetryTimeout, duplicates.MaxPending = 0, 0, maxPendingSubmissions
	if duplicates.CorpusFile, err = b.fillLog(ctx, reads.EntryCount); err != nil {
		return err
	}
	duplicateTraffic, err := b.Cluster.StartLoad(ctx, duplicates)
	if err != nil {
		return err
	}
	result, err := b.runPhase(ctx, fresh, b.saveProfile, b.evictSegments)
	repeated, stopErr := duplicateTraffic.Stop()
	if err := errors.Join(err, stopErr); err != nil {
		return err
	}
	bulk, pollers := result.Readers["bulk"], result.Readers["poller"]
	fmt.Fprintf(b.Output, "precertificates: %.0f/s, %s, %d refusals, %d transport errors\n",
		result.ReceiptsPerSecond, formatLatency(result.Latency), result.Refusals, result.TransportErrors)
	fmt.Fprintf(b.Output, "p99 ms by second: %v\n", listP99(result.Summary, 0))
	fmt.Fprintf(b.Output, "duplicates: %.0f/s offered, %.0f/s served, %s, %d transport errors\n",
		float64(repeated.Submissions)/repeated.Seconds, repeated.ReceiptsPerSecond, formatLatency(repeated.AttemptLatency), repeated.TransportErrors)
	fmt.Fprintf(b.Output, "monitors: slowest %.0f entries/s, all %.0f, %d failures\n", bulk.MinEntriesPerSecond, bulk.EntriesPerSecond, bulk.Failures)
	fmt.Fprintf(b.Output, "checkpoints: %s, %d failures; %d stalled connections opened\n%s\n",
		formatLatency(pollers.CheckpointLatency), pollers.Failures, result.StalledConnectionsOpened, result.formatUsage())
	return nil
}

func (b *Benchmark) evictSegments(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, b.Duration)
	defer cancel()
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = evictionInterval {
		for _, node := range b.Cluster.Nodes {
			if err := filepath.WalkDir(filepath.Join(node.DataDirectory, "segments"), evictSegment); err != nil {
				return err
			}
		}
	}
	return nil
}

func evictSegment(path string, _ fs.DirEntry, err error) error {
	if err != nil || filepath.Ext(path) != ".seg" {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
