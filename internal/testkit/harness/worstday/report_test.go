package worstday

import (
	"strings"
	"testing"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

// newSecond returns 100 submissions, of which lostCount time out and the others take milliseconds.
func newSecond(t *testing.T, lostCount int64, milliseconds float64) load.EncodedSecond {
	second := load.EncodedSecond{Second: load.Second{Scheduled: 100, Lost: lostCount, Timeouts: lostCount, Receipts: 100 - lostCount}}
	sketch, err := ddsketch.LogUnboundedDenseDDSketch(0.01)
	require.NoError(t, err)
	require.NoError(t, sketch.AddWithCount(1000*milliseconds, float64(second.Receipts)))
	sketch.Encode(&second.Latencies, true)
	return second
}

// simulateFailure returns 20 s from Unix time 1000, in which node a fails from 1008 to 1014, and counts again 3 s later.
// Through node b, the second client loses half of second 1007, and both have late receipts until 1010.
func simulateFailure(t *testing.T) (results []*throughput.Result) {
	start := time.Unix(1000, 0)
	timeline := &throughput.Timeline{Start: start, Seconds: make([]throughput.ClusterSecond, 20)}
	for i := range timeline.Seconds {
		timeline.Seconds[i].Nodes = map[string]throughput.NodeSecond{"a": {IsRecovered: i < 8 || i >= 16}, "b": {ResidentMebibytes: 100 + i}}
	}
	timeline.Seconds[1].Shard = harness.ShardStatus{Sequencer: "a", Epoch: 1}
	timeline.Seconds[9].Shard = harness.ShardStatus{Sequencer: "b", Epoch: 2}
	timeline.Seconds[10].Shard = timeline.Seconds[1].Shard
	timeline.Seconds[9].Counts = map[string]float64{"tilelog_takeovers_total missing heartbeats": 1}
	for client := range 2 {
		step := throughput.StepResult{
			Start: start.Add(time.Duration(client) * 10 * time.Millisecond), Endpoints: map[string][]load.EncodedSecond{},
			WriteGaps: []history.Gap{{Start: start, Seconds: 5}, {Start: time.Unix(1008, 0), Seconds: 0.7 + float64(client)}},
		}
		for i := range 20 {
			failed, surviving := newSecond(t, 0, 10), newSecond(t, 0, 10)
			if i >= 8 && i < 14 {
				failed = newSecond(t, 100, 0)
			}
			if i == 8 || i == 9 {
				surviving = newSecond(t, 0, 50)
			}
			if i == 7 {
				surviving = newSecond(t, 50*int64(client), 10)
			}
			step.Endpoints["a"], step.Endpoints["b"] = append(step.Endpoints["a"], failed), append(step.Endpoints["b"], surviving)
			step.Series = append(step.Series, load.EncodedSecond{Second: load.Second{Receipts: failed.Receipts + surviving.Receipts, Connections: 1}})
		}
		results = append(results, &throughput.Result{Steps: []throughput.StepResult{step}, Verdict: new(throughput.Verdict)})
	}
	results[0].Steps[0].Timeline, results[0].Steps[0].Nodes = timeline, []throughput.NodeResult{{Name: "a"}, {Name: "b"}}
	return results
}

func formatReport(results []*throughput.Result, event string) (string, error) {
	period, err := ParsePeriod(event)
	if err != nil {
		return "", err
	}
	var output strings.Builder
	err = Report{Periods: []Period{period}, HasTimeline: true}.Write(&output, results)
	return output.String(), err
}

func TestReportCombinesClientsAroundFault(t *testing.T) {
	for event, expected := range map[string]string{
		"crash=1008.2-1014:a": "crash [a]: MISSED (lost s 0.25 > 0.1) | lost 0.250 + 0.000 s | gap 0.70 s | p50/p99 10/10, 10/50, 10/10 ms | normal after 2, 0 s | " +
			"served 400, 200, 400/s | 503s 0, connection errors 0, timeouts 0 | new connections 24 | takeovers 1 missing heartbeats | " +
			"sequencer a to b | counts after 3 s | peak RSS 119 MiB\n",
		"site=1008-1014:a":        "site [a]: met | ",
		"return-late=1008-1014:a": "return-late [a]: met | ",
		"return-late=1008-1010:b": "MISSED (s until it counts ∞ > 20; p99 ms meanwhile ∞ > 500)",
		"disk-member=1008-1010:a": "MISSED (s until normal ∞ > 10)",
		"monitors=1008-1014":      "MISSED (ratio of precertificates' p99 - > 2)",
		"unlisted=1008":           "unlisted: no goal | lost 3.125 + 0.000 s | gap 0.70 s | p50/p99 10/10, 10/∞, -/- ms | normal after 6, 0 s",
	} {
		report, err := formatReport(simulateFailure(t), event)
		require.NoError(t, err)
		require.Contains(t, report, expected)
	}
}

func TestReportRefusesWhatItCannotMeasure(t *testing.T) {
	for event, expected := range map[string]string{
		"crash":           "expected NAME=START",
		"crash=1008-x":    "expected NAME=START",
		"crash=1008:c":    `there is no node "c"`,
		"crash=2000":      "no result of client 0 covers its start",
		"crash=1001":      "expected a time from 1003 to 1019",
		"crash=1008-1007": "before its end",
	} {
		_, err := formatReport(simulateFailure(t), event)
		require.ErrorContains(t, err, expected, event)
	}
	results := simulateFailure(t)
	results[1].Verdict.Failure = "a violation"
	report, err := formatReport(results, "crash=1008")
	require.ErrorContains(t, err, "a violation")
	require.Contains(t, report, "Verification: FAILED")
}
