package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEndOfBurstIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, endCount := NewMemory(4*minBurstBytes), 0
		memory.OnBurstEnd = func() { endCount++ }
		reserveAndRelease := func(size, expectedEndCount int) {
			t.Helper()
			reservation := memory.NewReservation(Client{})
			require.NoError(t, reservation.Grow(size, 100))
			reservation.Release()
			synctest.Wait()
			require.Equal(t, expectedEndCount, endCount)
		}
		steady := memory.NewReservation(Client{})
		require.NoError(t, steady.Grow(minBurstBytes/2, 100))
		reserveAndRelease(minBurstBytes, 0)
		reserveAndRelease(2*minBurstBytes, 1)
		steady.Release()

		// An end within minBurstInterval is reported after it.
		reserveAndRelease(minBurstBytes, 1)
		time.Sleep(minBurstInterval)
		reserveAndRelease(1, 2)

		time.Sleep(minBurstInterval)
		reserveAndRelease(minBurstBytes-1, 2)
	})
}
