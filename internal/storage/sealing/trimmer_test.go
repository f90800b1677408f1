package sealing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

type boundsReplica struct {
	Replica
	base, published ct.TreeSize
}

func (r *boundsReplica) Bounds() (base, published ct.TreeSize) { return r.base, r.published }

func (r *boundsReplica) Trim(size ct.TreeSize) error {
	r.base = size
	return nil
}

func TestTrimNeedsRecentConfirmationsOfAPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trimmer trimmer
		replica := &boundsReplica{published: 10 * ct.SegmentSize}
		recordAndCountTrimmed := func(index ct.SegmentIndex, isDurable bool) int {
			require.NoError(t, trimmer.recordDurability(replica, index, isDurable))
			return int(replica.base / ct.SegmentSize)
		}
		require.Equal(t, 0, recordAndCountTrimmed(1, true))
		require.Equal(t, 0, recordAndCountTrimmed(3, true))
		require.Equal(t, 2, recordAndCountTrimmed(0, true))
		require.Equal(t, 2, recordAndCountTrimmed(3, false))
		require.Equal(t, 3, recordAndCountTrimmed(2, true), "a withdrawn confirmation was used")
		require.Equal(t, 3, recordAndCountTrimmed(4, true))
		time.Sleep(confirmationLifetime + time.Millisecond)
		require.Equal(t, 4, recordAndCountTrimmed(3, true), "an expired confirmation was used")
	})
}
