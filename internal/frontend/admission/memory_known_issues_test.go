package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// An upload reserves up to 70% of the memory before its priority is known. Old certificates and duplicates have lower limits.
func TestTwoClientsLeaveMemoryAtEveryPriority(t *testing.T) {
	for _, limitPercent := range []int{50, 40} {
		memory := NewMemory(1000)
		first, second, other := memory.NewReservation(clientA), memory.NewReservation(clientA), memory.NewReservation(clientB)
		first.bucket, second.bucket, other.bucket = 1, 2, 3
		for range 100 {
			_, _ = first.Grow(10, 70), second.Grow(10, 70) // Each takes what it is granted.
		}
		testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, other.Grow(1, limitPercent)) })
	}
}
