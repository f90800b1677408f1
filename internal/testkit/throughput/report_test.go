package throughput

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/load"
)

// simulateNode returns ten seconds of a node that uses one of four cores and gives 1,000 receipts per second.
func simulateNode(t *testing.T, name string, signSeconds, stealCores float64) NodeResult {
	var samples []*sample
	for _, second := range []float64{100, 105, 110} {
		count := 1000 * second
		text := fmt.Sprintf(`# TYPE process_cpu_seconds_total counter
process_cpu_seconds_total %[1]g
# TYPE tilelog_host_cpu_seconds_total counter
tilelog_host_cpu_seconds_total{mode="user"} %[1]g
tilelog_host_cpu_seconds_total{mode="system"} %[1]g
tilelog_host_cpu_seconds_total{mode="iowait"} 0
tilelog_host_cpu_seconds_total{mode="steal"} %[2]g
tilelog_host_cpu_seconds_total{mode="idle"} %[3]g
# TYPE tilelog_disk_written_bytes_total counter
tilelog_disk_written_bytes_total %[4]g
# TYPE tilelog_shard_tree_size gauge
tilelog_shard_tree_size{shard="a"} %[5]g
tilelog_shard_tree_size{shard="b"} %[5]g
# TYPE tilelog_segments_unsealed gauge
tilelog_segments_unsealed %[6]g
# TYPE tilelog_receipt_duration_seconds summary
tilelog_receipt_duration_seconds_sum %[7]g
tilelog_receipt_duration_seconds_count %[5]g
# TYPE tilelog_receipt_phase_seconds histogram
tilelog_receipt_phase_seconds_bucket{phase="sign",le="0.001"} 0
tilelog_receipt_phase_seconds_bucket{phase="sign",le="0.1"} %[5]g
tilelog_receipt_phase_seconds_bucket{phase="sign",le="+Inf"} %[5]g
tilelog_receipt_phase_seconds_sum{phase="sign"} %[7]g
tilelog_receipt_phase_seconds_count{phase="sign"} %[5]g
`, second, stealCores*second, (2-stealCores)*second, 1000*count, count, float64(int(second)%10), signSeconds*count)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(strings.NewReader(text))
		require.NoError(t, err)
		samples = append(samples, newSample(time.Unix(int64(second), 0), families))
	}
	result := summarizeSamples(samples)
	result.Name = name
	return result
}

func simulateClients(nodes ...NodeResult) []*Result {
	results := make([]*Result, 2)
	for i := range results {
		series := []load.EncodedSecond{{Second: load.Second{Scheduled: 1500, Receipts: 1500, Lost: int64(300 * i)}}, {Second: load.Second{Scheduled: 1500, Receipts: 1500}}}
		results[i] = &Result{ClientIndex: i, ClientCount: 2, Steps: []StepResult{{Step: Step{Rate: 3000}, Series: series}}, Verdict: &Verdict{Receipts: 3000}}
	}
	results[0].Steps[0].Nodes = nodes
	return results
}

func formatReport(results []*Result) (string, error) {
	var output strings.Builder
	err := WriteReport(&output, results, 100)
	return regexp.MustCompile(" +").ReplaceAllString(output.String(), " "), err
}

func TestReportCombinesClientsAndNodes(t *testing.T) {
	report, err := formatReport(simulateClients(simulateNode(t, "a", 0.01, 0), simulateNode(t, "b", 0.04, 1.2), simulateNode(t, "c", 0.01, 0)))
	require.NoError(t, err)
	for _, expected := range []string{
		"refused per second | 3000; 3000; 0 |", "Lost issuance seconds | 0.100 |", "at 100 µs | 12, 120000 |",
		"steal, idle, % | 25, 25, 0, 10, 40 |", "processes, % | 25 |", "all machines | 500, 1500 |",
		"receipt_phase sign | 20.00; 10.00, 40.00, 40.00 (b); ≤ 100 |", "segments_unsealed | 0, 0, 5 |",
		"b took 40.0 ms against the median's 10.0; a slower machine: 30% steal against 0%; phase sign: 40.0 ms against 10.0\n",
		"PASSED for all 6000 receipts",
	} {
		require.Contains(t, report, expected)
	}
	require.True(t, strings.HasSuffix(report, "CPU µs per receipt: 1000.0\n"), report)
}

func TestReportDoesNotHideWhatIsMissing(t *testing.T) {
	silent := summarizeSamples(nil)
	results := simulateClients(simulateNode(t, "a", 0.01, 0), silent)
	results[1].Verdict = nil
	report, err := formatReport(results)
	require.NoError(t, err)
	require.Contains(t, report, "NOT CHECKED")
	require.Contains(t, report, "CPU µs per receipt: not measured")

	results[0].Verdict.Failure = "a violation"
	report, err = formatReport(results)
	require.ErrorContains(t, err, "client 0: a violation")
	require.Contains(t, report, "FAILED")

	_, err = formatReport(results[:1])
	require.ErrorContains(t, err, "expected one result of each client")
	results[1].Steps[0].Start = time.Now()
	_, err = formatReport(results)
	require.ErrorContains(t, err, "at the same time")
}

func TestClientsShareTheWorkload(t *testing.T) {
	options := Options{Steps: []Step{{Rate: 9}, {Connections: 10}}, ClientCount: 3, Workload: load.Options{TailingMonitors: 4}}
	var total load.Options
	for options.ClientIndex = range options.ClientCount {
		open, closed := options.buildWorkload(new(Cluster), 0), options.buildWorkload(new(Cluster), 1)
		total.Rate += open.Rate
		total.TailingMonitors += open.TailingMonitors
		total.Connections += closed.Connections
	}
	require.Equal(t, load.Options{Rate: 9, TailingMonitors: 4, Connections: 10}, total)
}
