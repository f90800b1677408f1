package scenario

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"sort"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/history"
)

const seriesInterval = 100 * time.Millisecond

// sample is one submission. Its latency is infinite if it received no receipt.
type sample struct {
	scheduled           time.Duration // since the start of the load
	latencyMilliseconds float64
	firstEndpoint       int
}

// samples is sorted by scheduled time.
type samples []sample

// readSamples may swap the first endpoints of concurrent duplicates.
func readSamples(traffic *harness.Load) (samples, error) {
	var result samples
	firstEndpoints := map[string]int{} // of the entries that are being retried
	err := traffic.ForEachEvent(func(event *history.Event) error {
		if event.Kind != history.KindSubmission {
			return nil
		}
		endpoint, isRetry := firstEndpoints[string(event.Key)]
		if !isRetry {
			endpoint = event.Endpoint
		}
		if !event.Last {
			firstEndpoints[string(event.Key)] = endpoint
			return nil
		}
		delete(firstEndpoints, string(event.Key))
		latency := math.Inf(1)
		if event.Receipt != nil {
			latency = 1000 * (event.End - event.Scheduled).Seconds()
		}
		result = append(result, sample{event.Scheduled, latency, endpoint})
		return nil
	})
	slices.SortFunc(result, func(a, b sample) int { return cmp.Compare(a.scheduled, b.scheduled) })
	return result, err
}

// selectInterval returns the samples that were scheduled in [start, end).
func (s samples) selectInterval(start, end time.Duration) samples {
	findIndex := func(limit time.Duration) int {
		return sort.Search(len(s), func(index int) bool { return s[index].scheduled >= limit })
	}
	return s[findIndex(start):findIndex(end)]
}

func (s samples) excludeEndpoint(endpoint int) samples {
	return slices.DeleteFunc(slices.Clone(s), func(entry sample) bool { return entry.firstEndpoint == endpoint })
}

// computePercentile returns the nearest-rank latency in milliseconds, or NaN without samples.
func (s samples) computePercentile(percent int) float64 {
	if len(s) == 0 {
		return math.NaN()
	}
	sorted := slices.SortedFunc(slices.Values(s), func(a, b sample) int { return cmp.Compare(a.latencyMilliseconds, b.latencyMilliseconds) })
	return sorted[(len(s)*percent-1)/100].latencyMilliseconds
}

// WriteSeries writes a CSV file with one row per 100 ms of scheduled send time.
func (report *Report) WriteSeries(path string) error {
	all, err := readSamples(report.traffic)
	if err != nil {
		return err
	}
	kinds := map[time.Duration]Kind{}
	for _, event := range report.Events {
		kinds[event.Start.Sub(report.Load.Start).Truncate(seriesInterval)] = event.Kinds[0]
	}
	content := bytes.NewBufferString("seconds,submissions,p50_ms,p99_ms,max_ms,event\n")
	for start := time.Duration(0); start.Seconds() < report.Load.Seconds; start += seriesInterval {
		row := all.selectInterval(start, start+seriesInterval)
		fmt.Fprintf(content, "%.1f,%d,%.2f,%.2f,%.2f,%s\n",
			start.Seconds(), len(row), row.computePercentile(50), row.computePercentile(99), row.computePercentile(100), kinds[start])
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}
