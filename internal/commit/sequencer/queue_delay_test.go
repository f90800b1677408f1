package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
)

func TestTransitCountsAsQueueDelayOnlyAboveTheRecentMinimum(t *testing.T) {
	const distance, backlog = 70 * time.Millisecond, 40 * time.Millisecond
	var times transitTimes
	now := time.Now()
	require.Zero(t, times.addSample(now, distance))
	require.Equal(t, backlog, times.addSample(now.Add(time.Second), distance+backlog))
	require.Equal(t, backlog, times.addSample(now.Add(transitPeriod), distance+backlog))
	require.Zero(t, times.addSample(now.Add(2*transitPeriod), distance+backlog), "the distance has changed")
}

func TestQueueDelayExcludesResidenceAndNeedsASequencerThatReportsIt(t *testing.T) {
	client, sendTime := NewClient(ClientOptions{}), time.Now().Add(-time.Hour)
	require.Zero(t, client.measureQueueDelay("n1", sendTime, &sequencerpb.SubmitResponse{}))
	response := &sequencerpb.SubmitResponse{ResidenceNanoseconds: new(int64(time.Hour)), QueueDelayNanoseconds: int64(time.Second)}
	require.Equal(t, time.Second, client.measureQueueDelay("n1", sendTime, response))
	require.Greater(t, client.measureQueueDelay("n1", sendTime.Add(-time.Hour), response), time.Hour)
}
