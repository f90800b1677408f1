package dedup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	prometheustest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestScrubRebuildsARunThatNoLookupReads(t *testing.T) {
	c := newCluster(t, 1)
	node := c.nodes[0]
	c.log.appendEntries(1000)
	c.startNodes(node)
	c.waitUntilIndexed(node)
	node.stop()
	path := filepath.Join(getStorePath(node.directory, testLog.ID), "f-0-1000.run")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))

	c.startNodes(node)
	testutil.WaitUntil(t, waitTimeout, "the store is discarded", func() bool { return prometheustest.ToFloat64(node.metrics.discardedStores) == 1 })
	c.waitUntilIndexed(node)
	require.NoError(t, c.verifyReplicas(c.log.getSize()))
}

// newThrottlingScheduler returns a scheduler that holds each class at its minimum rate.
func newThrottlingScheduler() *scheduler.Scheduler {
	return scheduler.New(scheduler.Options{CountNewEntries: func() uint64 { return 1 }, MeasureProcessorDelay: func() time.Duration { return time.Second }})
}

func TestStartVerifiesRunsOfAnySizeAndScrubIsPacedAndPeriodic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A run without records has one byte of buckets per 8 entries, so the large one spans over 2^27.
		const smallBytes, largeBytes = 4 * scrubStepBytes, 17 * scrubStepBytes
		index, err := New(Options{GetRequiredCopies: getRequiredCopies, Scheduler: newThrottlingScheduler()})
		require.NoError(t, err)
		filesystem := vfs.NewMem()
		store, err := keystore.Open(keystore.Options{Directory: "store", FS: pebblefs.Adapt(filesystem)})
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, store.Ingest(t.Context(), 0, 0, 8*largeBytes-1, nil, nil))
		require.NoError(t, store.Ingest(t.Context(), 1, 0, 8*smallBytes-1, nil, nil))
		r := &replica{index: index}
		go r.verifyStore(t.Context(), store)
		started := time.Now()
		countScrubbedBytes := func(elapsed time.Duration) int {
			time.Sleep(time.Until(started.Add(elapsed)))
			synctest.Wait()
			return int(prometheustest.ToFloat64(index.metrics.scrubbedBytes))
		}
		require.Less(t, countScrubbedBytes(0), smallBytes)
		for elapsed := time.Duration(0); !r.isVerified.Load(); elapsed += time.Millisecond {
			countScrubbedBytes(elapsed)
		}
		require.Equal(t, smallBytes+largeBytes, countScrubbedBytes(0), "bytes that were verified before the store counted as verified")
		require.Equal(t, smallBytes+largeBytes, countScrubbedBytes(scrubInterval-1))
		require.Equal(t, 2*(smallBytes+largeBytes), countScrubbedBytes(scrubInterval+time.Minute))
		require.NoError(t, filesystem.RemoveAll("store"))
		countScrubbedBytes(2*scrubInterval + time.Minute)
		require.ErrorIs(t, context.Cause(store.Health()), keystore.ErrCorrupt)
	})
}
