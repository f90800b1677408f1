package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An upload reserves up to 70% of the memory for its body before its priority is known, and up to 100% for its first bytes.
func TestTwoClientsLeaveMemoryAtEveryPriority(t *testing.T) {
	for _, uploadPercent := range []int{70, 100} {
		for _, limitPercent := range []int{100, 70, 50, 40} {
			memory := NewMemory(1000)
			first, second, other := memory.NewReservation(clientA), memory.NewReservation(clientA), memory.NewReservation(clientB)
			first.bucket, second.bucket, other.bucket = 1, 2, 3
			for range 100 {
				_, _ = first.Grow(10, uploadPercent), second.Grow(10, uploadPercent) // Each takes what it is granted.
			}
			require.NoError(t, other.Grow(1, limitPercent))
		}
	}
}

func TestSmallClientsExceedNeitherTheCapacityNorTheirPriority(t *testing.T) {
	memory := NewMemory(1000)
	var reservations []Reservation
	growNewClients := func(count, size, limitPercent int) {
		for range count {
			reservation := Reservation{memory: memory, bucket: uint64(len(reservations))}
			_ = reservation.Grow(size, limitPercent) // Each takes what it is granted.
			reservations = append(reservations, reservation)
		}
	}
	growNewClients(2, 350, 70)
	growNewClients(500, 1, 40)
	require.Equal(t, 700+400/4, memory.GetUsedBytes())
	growNewClients(500, 1, 100)
	require.LessOrEqual(t, memory.GetUsedBytes(), 1000)
	for i := range reservations {
		reservations[i].Release()
	}
	growNewClients(500, 1, 40)
	require.Equal(t, 400, memory.GetUsedBytes())
}
