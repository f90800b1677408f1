package throughput

import (
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// Result is what one client measured. It takes a few kilobytes for each second.
type Result struct {
	ClientIndex int          `json:"client_index"`
	ClientCount int          `json:"client_count"`
	Steps       []StepResult `json:"steps"`
	// Verdict is nil if the records were not checked.
	Verdict *Verdict `json:"verdict"`
	// MirrorRequests is the result of Mirror.DescribeRequests.
	MirrorRequests string `json:"mirror_requests,omitempty"`
}

// Step is one level of load, over all clients. Exactly one field is positive.
type Step struct {
	// Rate is that of an open loop, and Connections the concurrency of a closed one.
	Rate        float64 `json:"rate"`
	Connections int     `json:"connections"`
}

// StepResult describes the measured interval of a step, which follows its warm-up.
type StepResult struct {
	Step
	Start time.Time `json:"start"`
	// Series has one element for each second. So have Precertificates, for the new ones, and Endpoints, by first endpoint.
	Series          []load.EncodedSecond            `json:"series"`
	Precertificates []load.EncodedSecond            `json:"precertificates"`
	Endpoints       map[string][]load.EncodedSecond `json:"endpoints"`
	WriteGaps       []history.Gap                   `json:"write_gaps"`
	// The following client figures include the warm-up and the drain.
	FinalErrors     int64                 `json:"final_errors"`
	Unanswered      int64                 `json:"unanswered"`
	TransportErrors int64                 `json:"transport_errors"`
	Submissions     int64                 `json:"submissions"`
	Tailing         load.ReaderSummary    `json:"tailing"`
	Bulk            load.ReaderSummary    `json:"bulk"`
	Generator       load.GeneratorSummary `json:"generator"`
	// Nodes and Timeline are empty except in the result of the client that observes the nodes.
	Nodes    []NodeResult `json:"nodes"`
	Timeline *Timeline    `json:"timeline,omitempty"`
}

// NodeResult is the change of one node's metrics. Keys are those of sample.
type NodeResult struct {
	Name string `json:"name"`
	// Roles lists "sequencer", "member" and "lock leader" as they applied at the end.
	Roles []string `json:"roles"`
	// Error tells why the following fields are empty.
	Error string `json:"error,omitempty"`
	// Rates holds the increase per second of counters.
	Rates     map[string]float64      `json:"rates"`
	Durations map[string]Distribution `json:"durations"`
	Gauges    map[string]Gauge        `json:"gauges"`
	// EntriesPerSecond is the growth of all shards.
	EntriesPerSecond float64 `json:"entries_per_second"`
}

// Gauge summarizes the samples of a gauge.
type Gauge struct {
	First float64 `json:"first"`
	Last  float64 `json:"last"`
	Peak  float64 `json:"peak"`
}

// Distribution holds the observations of a histogram or summary, in seconds.
type Distribution struct {
	Sum   float64 `json:"sum"`
	Count float64 `json:"count"`
	// Buckets holds the cumulative count for each finite element of Bounds.
	Bounds  []float64 `json:"bounds,omitempty"`
	Buckets []float64 `json:"buckets"`
}

// Verdict is the outcome of checking a client's records against the log.
type Verdict struct {
	// Failure is empty if the check was complete and found no violation.
	Failure         string  `json:"failure"`
	Receipts        int64   `json:"receipts"`
	LongestWriteGap float64 `json:"longest_write_gap_seconds"`
	Seconds         float64 `json:"seconds"`
}

// addScaled returns d plus factor times other. Their bounds must be equal, unless d is empty.
func (d Distribution) addScaled(other Distribution, factor float64) Distribution {
	result := Distribution{Sum: d.Sum + factor*other.Sum, Count: d.Count + factor*other.Count, Bounds: d.Bounds}
	if len(result.Bounds) == 0 {
		result.Bounds = other.Bounds
	}
	result.Buckets = make([]float64, len(result.Bounds))
	copy(result.Buckets, d.Buckets)
	for i := range min(len(result.Buckets), len(other.Buckets)) {
		result.Buckets[i] += factor * other.Buckets[i]
	}
	return result
}

// getMeanMilliseconds returns NaN without observations.
func (d Distribution) getMeanMilliseconds() float64 { return 1000 * d.Sum / d.Count }

// getQuantileBound returns the upper bound of the bucket that holds the quantile, or false if no finite bucket does.
func (d Distribution) getQuantileBound(quantile float64) (seconds float64, isFound bool) {
	for i, count := range d.Buckets {
		if count >= quantile*d.Count {
			return d.Bounds[i], true
		}
	}
	return 0, false
}
