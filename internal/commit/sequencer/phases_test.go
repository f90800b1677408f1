package sequencer

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestPhaseMeansAreWeightedByEntries(t *testing.T) {
	newCall := func(entryCount int, step time.Duration) *submitCall {
		getTime := func(stepCount int) time.Time { return time.Unix(1, 0).Add(time.Duration(stepCount) * step) }
		times := machine.BatchTimes{Dequeued: getTime(6), Sequenced: getTime(10), Durable: getTime(15), Mirrored: getTime(17), Committed: getTime(21)}
		return &submitCall{
			entryCount: entryCount, receiveTime: getTime(0), parseTime: getTime(1), queueTime: getTime(3), endTime: getTime(28), answer: machine.Answer{Times: times},
		}
	}
	histograms, registry := &phaseHistograms{}, prometheus.NewRegistry()
	registry.MustRegister(histograms)
	refused := &submitCall{entryCount: 100}
	histograms.observeCalls([]*submitCall{newCall(3, time.Second), newCall(1, 5*time.Second), refused})
	means := map[string]float64{}
	for _, metric := range testutil.Must(registry.Gather())[0].Metric {
		require.EqualValues(t, 4, metric.Histogram.GetSampleCount())
		means[metric.Label[0].GetValue()] = metric.Histogram.GetSampleSum() / 4
	}
	require.Positive(t, means["respond"])
	delete(means, "respond") // It ends at the present time.
	require.Equal(t, map[string]float64{"parse": 2, "mutex": 4, "queue": 6, "sequence": 8, "append": 10, "mirror": 4, "swap": 8, "publish": 14}, means)
}
