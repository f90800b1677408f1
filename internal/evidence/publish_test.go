package evidence

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

func TestSlowWitnessesOutOfPhaseGetCommonCheckpoints(t *testing.T) {
	for _, latency := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			service, sources := newTestService(t)
			// The head's timestamp identifies the tick.
			service.options.GetServedHead = func(ct.ShardName) (protocol.Head, bool) {
				return protocol.Head{TreeHead: ct.TreeHead{Timestamp: ct.NewTimestamp(time.Now())}}, true
			}
			var mutex sync.Mutex
			var commonTimestamp ct.Timestamp
			cosignatureCounts := map[ct.Timestamp]int{}
			for name, extraDelay := range map[string]time.Duration{"first": 0, "second": time.Second} {
				service.shards.Get(tilestest.Shard).sizeReaders[name] = slowSource{}.ReadHead
				sources[name] = func(ctx context.Context, offered publication) error {
					wait.Sleep(ctx, latency+extraDelay)
					extraDelay = 0
					mutex.Lock()
					defer mutex.Unlock()
					if cosignatureCounts[offered.head.Timestamp]++; cosignatureCounts[offered.head.Timestamp] == 2 {
						commonTimestamp = offered.head.Timestamp
					}
					return nil
				}
			}
			go func() { _ = service.Run(t.Context()) }()

			time.Sleep(10 * time.Second)
			for range 300 {
				time.Sleep(110 * time.Millisecond)
				mutex.Lock()
				age := time.Since(commonTimestamp.Time())
				mutex.Unlock()
				require.Less(t, age, 10*time.Second)
			}
		})
	}
}
