package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundsAfterIdleTimeStartWithBoundedBurst(t *testing.T) {
	const interval = 10 * time.Millisecond
	startTime := time.Now()
	var offsets []time.Duration
	for permitTime := (time.Time{}); len(offsets) < 5; {
		offset := max(0, permitTime.Sub(startTime))
		offsets, permitTime = append(offsets, offset), ComputeNextRoundTime(startTime.Add(offset), permitTime, interval, 0)
	}
	require.Equal(t, []time.Duration{0, 0, 0, interval, 2 * interval}, offsets)
}
