package dedup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
)

func TestFlushesAreSpacedByTheirNumberOfLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flusher linkFlusher
		countPending := func() int {
			synctest.Wait()
			flusher.mutex.Lock()
			defer flusher.mutex.Unlock()
			return len(flusher.pending)
		}
		links := []*peer.Link{{}, {}, {}}
		flusher.scheduleFlush(links)
		require.Zero(t, countPending(), "an idle flusher waited")
		flusher.scheduleFlush(links[:2])
		flusher.scheduleFlush(links[:1])
		time.Sleep(3*flushDelayPerLink - time.Microsecond)
		require.Equal(t, 2, countPending())
		time.Sleep(time.Microsecond)
		require.Zero(t, countPending())
	})
}
