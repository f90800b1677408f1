package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

func TestOnlyAChangeOfItsOwnRecordShortensACallersPollDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Registry{}
		r.snapshot.Store(&snapshot{nodes: make([]topology.Node, 2000)})
		time.AfterFunc(time.Millisecond, func() {
			r.relay.storeRecords([]*clusterpb.StoredRecord{{Key: []byte(tablePrefix + "suspected"), Revision: 1}}, true)
		})
		measureDelay := func(caller topology.NodeName) time.Duration {
			startTime := time.Now()
			r.delayPoll(t.Context(), caller, nil)
			return time.Since(startTime)
		}
		require.Less(t, measureDelay("suspected"), time.Second)
		require.GreaterOrEqual(t, measureDelay("other"), r.getMaxPollDelay()/2)
	})
}
