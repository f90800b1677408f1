package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-empty-node-of-five-not-serving.md.
func TestEmptyNodeServesBeforeItsRepairWithAWriteSetOfFive(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 5)
	cluster.configure = func(options *storage.Options) {
		waitForSilentPeers(options)
		options.Pool, options.WriteSetSize = stalledVerificationPool{options.Pool}, 5
	}
	writeCopies(0, cluster.nodes[:3]...)
	cluster.startAll()
	emptied := cluster.nodes[0]
	emptied.wipe()
	emptied.start()
	emptied.waitUntilUnverified(lossReason)
	time.Sleep(observationPeriod)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, emptied.isServing()) })
}
