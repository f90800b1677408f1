package throughput

import (
	"bytes"
	"context"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"navarretrust.example/tilelog/internal/base/hostmetrics"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/operator/dev"
)

const (
	processCPUName      = "process_cpu_seconds_total"
	residentBytesName   = "process_resident_memory_bytes"
	treeSizeName        = "tilelog_shard_tree_size"
	receiptDurationName = "tilelog_receipt_duration_seconds"
	refusalsName        = "tilelog_http_refusals_total"
	takeoversName       = "tilelog_takeovers_total"
	startTimeName       = "process_start_time_seconds"
	servingName         = "tilelog_node_serving"
	recoveredName       = "tilelog_shard_member_recovered"
)

var (
	backlogPattern = regexp.MustCompile(`^tilelog_.*(lag|queue|backlog|unsealed|in_flight)`)
	// distinguishingLabels are part of a key. Series that differ only in other labels are added.
	distinguishingLabels = []string{"phase", "mode", "cause", "source"}
)

// sample is one scrape. A key is a metric's name, followed by a space and the value of a distinguishing label if it has one.
type sample struct {
	time             time.Time
	counters, gauges map[string]float64
	durations        map[string]Distribution
}

func fetchSample(ctx context.Context, node dev.ManifestNode) (*sample, error) {
	body, err := fetchBody(ctx, node.AdminURL+"/metrics", adminTimeout)
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if node.PID != 0 {
		// Reading these here lets a local run compare releases that do not export them.
		registry := prometheus.NewRegistry()
		registry.MustRegister(hostmetrics.Collector{PID: node.PID})
		local, err := registry.Gather()
		if err != nil {
			return nil, err
		}
		for _, family := range local {
			families[family.GetName()] = family
		}
	}
	return newSample(time.Now(), families), nil
}

func newSample(now time.Time, families map[string]*dto.MetricFamily) *sample {
	s := &sample{time: now, counters: map[string]float64{}, gauges: map[string]float64{}, durations: map[string]Distribution{}}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			key := buildKey(name, metric)
			switch family.GetType() {
			case dto.MetricType_COUNTER:
				s.counters[key] += metric.GetCounter().GetValue()
			case dto.MetricType_GAUGE:
				// JSON has no infinity, which stands for the absence of a limit.
				if math.IsInf(metric.GetGauge().GetValue(), 0) {
					continue
				}
				if backlogPattern.MatchString(name) || slices.Contains([]string{residentBytesName, treeSizeName, startTimeName, servingName, recoveredName}, name) {
					s.gauges[key] += metric.GetGauge().GetValue()
				}
			case dto.MetricType_HISTOGRAM, dto.MetricType_SUMMARY:
				s.durations[key] = s.durations[key].addScaled(readDistribution(metric), 1)
			}
		}
	}
	return s
}

// isSameProcess allows for a step of the wall clock, from which the start time is derived.
func (s *sample) isSameProcess(other *sample) bool {
	return math.Abs(s.gauges[startTimeName]-other.gauges[startTimeName]) <= 1
}

func buildKey(name string, metric *dto.Metric) string {
	for _, label := range metric.GetLabel() {
		if slices.Contains(distinguishingLabels, label.GetName()) {
			return name + " " + label.GetValue()
		}
	}
	return name
}

func readDistribution(metric *dto.Metric) Distribution {
	histogram, summary := metric.GetHistogram(), metric.GetSummary()
	result := Distribution{Sum: histogram.GetSampleSum() + summary.GetSampleSum(), Count: float64(histogram.GetSampleCount() + summary.GetSampleCount())}
	for _, bucket := range histogram.GetBucket() {
		if !math.IsInf(bucket.GetUpperBound(), 0) {
			result.Bounds = append(result.Bounds, bucket.GetUpperBound())
			result.Buckets = append(result.Buckets, float64(bucket.GetCumulativeCount()))
		}
	}
	return result
}

// observeNode samples the node in each second of timeline. A failure is part of the result, because an overloaded node may not answer.
func observeNode(ctx context.Context, node dev.ManifestNode, timeline *Timeline) NodeResult {
	var samples []*sample
	var lastErr error
	for i := range len(timeline.Seconds) + 1 {
		wait.Sleep(ctx, time.Until(timeline.getTime(i)))
		if i < len(timeline.Seconds) && time.Now().After(timeline.getTime(i+1)) {
			continue
		}
		next, err := fetchSample(ctx, node)
		if err != nil {
			lastErr = err
			continue
		}
		if len(samples) > 0 {
			timeline.addSample(string(node.Name), samples[len(samples)-1], next)
		}
		samples = append(samples, next)
	}
	result := summarizeSamples(samples)
	if result.Name = string(node.Name); lastErr != nil && result.Error != "" {
		result.Error += ": " + lastErr.Error()
	}
	if status, err := FetchStatus(ctx, node); err == nil {
		var isSequencer, isMember bool
		for _, shard := range status.Shards {
			isSequencer = isSequencer || shard.Sequencer == result.Name
			isMember = isMember || slices.Contains(shard.WriteSet, result.Name)
		}
		for role, applies := range map[string]bool{"sequencer": isSequencer, "member": isMember, "lock leader": status.IsLockLeader} {
			if applies {
				result.Roles = append(result.Roles, role)
			}
		}
		slices.Sort(result.Roles)
	}
	return result
}

func summarizeSamples(samples []*sample) NodeResult {
	if len(samples) < 2 {
		return NodeResult{Error: "fewer than 2 scrapes succeeded"}
	}
	first, last := samples[0], samples[len(samples)-1]
	if !last.isSameProcess(first) {
		return NodeResult{Error: "the process restarted"}
	}
	seconds := last.time.Sub(first.time).Seconds()
	result := NodeResult{Rates: map[string]float64{}, Durations: map[string]Distribution{}, Gauges: map[string]Gauge{}}
	for key, value := range last.counters {
		result.Rates[key] = (value - first.counters[key]) / seconds
	}
	for key, distribution := range last.durations {
		if change := distribution.addScaled(first.durations[key], -1); change.Count > 0 {
			result.Durations[key] = change
		}
	}
	result.Rates[receiptDurationName] = result.Durations[receiptDurationName].Count / seconds
	for _, s := range samples {
		for key, value := range s.gauges {
			result.Gauges[key] = Gauge{First: first.gauges[key], Last: last.gauges[key], Peak: max(value, result.Gauges[key].Peak)}
		}
	}
	// A node omits the tree size while it cannot read the checkpoint.
	if _, isKnown := first.gauges[treeSizeName]; isKnown {
		result.EntriesPerSecond = max(0, last.gauges[treeSizeName]-first.gauges[treeSizeName]) / seconds
	}
	return result
}
