package evidence

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestOnlyAStandbyKeepsConnectionsToTheBucketOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := newTestService(t)
		var isStandby atomic.Bool
		var callCount atomic.Int64
		service.options.IsStandby = func(ct.ShardName) bool { return isStandby.Load() }
		go service.keepRingConnectionsOpen(t.Context(), func(context.Context) { callCount.Add(1) })

		time.Sleep(time.Hour + publishInterval/2)
		require.Zero(t, callCount.Load())

		isStandby.Store(true)
		time.Sleep(publishInterval)
		require.EqualValues(t, 1, callCount.Load(), "a new standby connects at once")
		time.Sleep(2 * keepAliveInterval)
		require.EqualValues(t, 3, callCount.Load())

		isStandby.Store(false)
		time.Sleep(time.Hour)
		require.EqualValues(t, 3, callCount.Load())
	})
}
