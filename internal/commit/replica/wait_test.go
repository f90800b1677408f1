package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPipelinedAppendWaitsUntilTheTailReachesItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		var hasReturned atomic.Bool
		go func() {
			f.replica.WaitForTail(t.Context(), 2)
			hasReturned.Store(true)
		}()
		for _, expected := range []bool{false, true} {
			f.appendEntries(1)
			synctest.Wait()
			require.Equal(t, expected, hasReturned.Load())
		}
	})
}
