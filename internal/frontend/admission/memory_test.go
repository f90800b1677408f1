package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneClientLeavesMemoryAtEveryPriority(t *testing.T) {
	for _, limitPercent := range []int{100, 60, 40} {
		memory := NewMemory(1000)
		dominant, other := memory.NewReservation(clientA), memory.NewReservation(clientB)
		dominant.bucket, other.bucket = 1, 2
		require.NoError(t, dominant.Grow(750, 100))
		require.NoError(t, other.Grow(limitPercent*10/4, limitPercent))
		require.ErrorIs(t, other.Grow(1, limitPercent), errMemory)
		require.ErrorIs(t, dominant.Grow(1, limitPercent), errClientMemory)
	}
}
