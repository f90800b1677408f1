package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// maxRollingRestartLatency is the limit, in milliseconds, for a submission to a
// node that is not being restarted.
const maxRollingRestartLatency = 250

const (
	logTimeLayout      = "15:04:05.000"
	clientDelayWarning = "the load generator fell behind its schedule: the figures include client delay"
)

// Event is the execution of one Round, or a planned move.
type Event struct {
	Start time.Time
	// Kinds and Targets have one element per fault.
	Kinds   []Kind
	Targets []*harness.Node
	// Survivors must accept writes during the faults.
	Survivors []*harness.Node
	Sequencer *harness.Node
	// WriteDelay runs from the injection to a receipt from each survivor, and
	// ReadyDelay from the repair until all nodes are ready.
	WriteDelay, ReadyDelay time.Duration

	details []string
}

func (event *Event) addDetail(format string, arguments ...any) {
	event.details = append(event.details, fmt.Sprintf(format, arguments...))
}

// String describes the faults, with the time at which to look in the nodes' logs.
func (event *Event) String() string {
	parts := []string{fmt.Sprintf("%s %v on %v, sequencer %v", event.Start.Format(logTimeLayout), event.Kinds, event.Targets, event.Sequencer)}
	return strings.Join(append(parts, event.details...), ", ")
}

// Report is the result of Run.
type Report struct {
	Events []*Event
	Load   *load.Report
	// History is nil if the verification failed.
	History *history.Result
}

// Impact is what clients saw from the start of one round to the start of the
// next. Figures for survivors have a resolution of one second.
type Impact struct {
	// WriteGapSeconds is zero if the longest gap was under 50 ms.
	WriteGapSeconds float64
	// The other fields cover submissions that were first sent to a survivor or to HAProxy.
	LostIssuanceSeconds    float64
	Refusals               int64
	MaxLatencyMilliseconds float64
}

// MeasureImpact returns the impact of Events[index].
func (report *Report) MeasureImpact(index int) Impact {
	event := report.Events[index]
	end := report.Load.Start.Add(time.Duration(len(report.Load.Series)) * time.Second)
	if index+1 < len(report.Events) {
		end = report.Events[index+1].Start
	}
	var impact Impact
	for _, gap := range report.Load.WriteGaps {
		if middle := gap.Start.Add(time.Duration(gap.Seconds / 2 * float64(time.Second))); middle.After(event.Start) && middle.Before(end) {
			impact.WriteGapSeconds = max(impact.WriteGapSeconds, gap.Seconds)
		}
	}
	endpoints := []string{harness.HAProxyEndpoint}
	for _, node := range event.Survivors {
		endpoints = append(endpoints, node.Name)
	}
	for second := int(event.Start.Sub(report.Load.Start).Seconds()); second < int(end.Sub(report.Load.Start).Seconds()); second++ {
		var scheduled, lost int64
		for _, endpoint := range endpoints {
			if series := report.Load.Endpoints[endpoint].Series; second < len(series) {
				scheduled += series[second].Scheduled
				lost += series[second].Lost
				impact.Refusals += series[second].Refusals
				impact.MaxLatencyMilliseconds = max(impact.MaxLatencyMilliseconds, series[second].Latency.Max)
			}
		}
		impact.LostIssuanceSeconds += float64(lost) / float64(max(scheduled, 1))
	}
	return impact
}

// CheckRollingRestart fails if a node refused or delayed a submission while
// another one was restarted.
func (report *Report) CheckRollingRestart() error {
	for index, event := range report.Events {
		if impact := report.MeasureImpact(index); impact.Refusals > 0 || impact.MaxLatencyMilliseconds > maxRollingRestartLatency {
			return fmt.Errorf("round %d (%v): the other nodes had %d refusals and a maximum latency of %.0f ms, expected 0 and at most %d ms",
				index+1, event, impact.Refusals, impact.MaxLatencyMilliseconds, maxRollingRestartLatency)
		}
	}
	return nil
}

// String formats one row per fault kind, then the totals.
func (report *Report) String() string {
	const columnCount = 5
	samples := map[Kind][columnCount][]float64{}
	for index, event := range report.Events {
		kind := event.Kinds[0]
		if len(event.Kinds) > 1 {
			kind = "(two faults)"
		}
		impact, columns := report.MeasureImpact(index), samples[kind]
		for column, value := range [columnCount]float64{impact.WriteGapSeconds, event.ReadyDelay.Seconds(),
			impact.LostIssuanceSeconds, impact.MaxLatencyMilliseconds / 1000, float64(impact.Refusals)} {
			columns[column] = append(columns[column], value)
		}
		samples[kind] = columns
	}
	var text strings.Builder
	fmt.Fprintln(&text, "median / worst per round; the last three columns cover the surviving nodes, or HAProxy")
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\trounds\twrite gap (s)\tready (s)\tlost issuance (s)\tmax latency (s)\trefusals")
	for _, kind := range slices.Sorted(maps.Keys(samples)) {
		fmt.Fprintf(table, "%s\t%d", kind, len(samples[kind][0]))
		for column, values := range samples[kind] {
			slices.Sort(values)
			precision := [columnCount]int{3, 2, 3, 3, 0}[column]
			fmt.Fprintf(table, "\t%.*f / %.*f", precision, values[len(values)/2], precision, slices.Max(values))
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()
	total := report.Load
	fmt.Fprintf(&text, "all nodes: %d submissions in %.0f s, %d receipts, %d final errors, %.2f lost issuance seconds\n",
		total.Submissions, total.Seconds, total.Receipts, total.FinalErrors, total.LostIssuanceSeconds)
	if total.Generator.FellBehind {
		fmt.Fprintln(&text, clientDelayWarning)
	}
	if report.History != nil {
		fmt.Fprintf(&text, "history verified: %v\n", report.History)
	}
	return text.String()
}
