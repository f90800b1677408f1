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

	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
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

func TestScrubIsPeriodicAndRateLimitedOverAllStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A run without records has one byte of buckets per 8 entries.
		const storeCount, runBytes = 2, 2 * scrubStepBytes
		const stepDuration = time.Second * scrubStepBytes / scrubBytesPerSecond
		index, err := New(Options{GetRequiredCopies: getRequiredCopies})
		require.NoError(t, err)
		var filesystem vfs.FS
		var store *keystore.Store
		for range storeCount {
			filesystem = vfs.NewMem()
			store, err = keystore.Open(keystore.Options{Directory: "store", FS: pebblefs.Adapt(filesystem)})
			require.NoError(t, err)
			defer store.Close()
			require.NoError(t, store.Ingest(t.Context(), 0, 0, 8*runBytes-1, func(func([]segment.IndexedKey) error) error { return nil }))
			go index.runScrubber(t.Context(), store)
		}
		started := time.Now()
		requireScrubbed := func(elapsed time.Duration, expectedBytes int) {
			time.Sleep(time.Until(started.Add(elapsed)))
			synctest.Wait()
			require.EqualValues(t, expectedBytes, prometheustest.ToFloat64(index.metrics.scrubbedBytes), "after %s", elapsed)
		}
		// The limiter's burst is one step, and each store reads a step before it waits.
		requireScrubbed(stepDuration-1, (1+storeCount)*scrubStepBytes)
		requireScrubbed(scrubInterval-1, storeCount*runBytes)
		require.NoError(t, filesystem.RemoveAll("store"))
		requireScrubbed(scrubInterval+time.Second, (storeCount+1)*runBytes)
		require.ErrorIs(t, context.Cause(store.Health()), keystore.ErrCorrupt)
	})
}
