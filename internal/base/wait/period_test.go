package wait

import (
	"testing"
	"time"
)

func TestPeriodsConvergeToGrid(t *testing.T) {
	const taskDuration = 3 * time.Millisecond
	for _, period := range []time.Duration{gridInterval, 2 * gridInterval, 750 * time.Millisecond} {
		for start := time.Duration(0); start < gridInterval; start += time.Millisecond {
			elapsed := start
			for range 10 {
				aligned := alignPeriod(elapsed+taskDuration, period)
				if (aligned - period).Abs() > period/10 {
					t.Fatalf("period %v became %v, expected a change of at most a tenth", period, aligned)
				}
				elapsed += taskDuration + aligned
			}
			if elapsed%gridInterval != 0 {
				t.Errorf("period %v from %v: the tenth wakeup is at %v, expected a multiple of %v", period, start, elapsed, gridInterval)
			}
		}
	}
}
