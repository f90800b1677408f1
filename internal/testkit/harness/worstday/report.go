package worstday

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/testkit/throughput"
)

// Report prints the figures of faults at known times.
type Report struct {
	Periods []Period
	// Capacity is the receipts per second with which an overload is compared.
	Capacity float64
	// HasTimeline adds tables of each second and of the phases.
	HasTimeline bool
}

// ParsePeriod reads NAME=START[-END][:NODE,...], with times in Unix seconds.
func ParsePeriod(text string) (period Period, err error) {
	name, rest, _ := strings.Cut(text, "=")
	times, nodes, hasNodes := strings.Cut(rest, ":")
	start, end, hasEnd := strings.Cut(times, "-")
	parseTime := func(seconds string) time.Time {
		value, parseErr := strconv.ParseFloat(seconds, 64)
		err = cmp.Or(err, parseErr)
		return time.UnixMilli(int64(1000 * value))
	}
	period.Name, period.Start = name, parseTime(start)
	if hasEnd {
		period.End = parseTime(end)
	}
	if hasNodes {
		period.Excluded = strings.Split(nodes, ",")
	}
	if err != nil {
		return period, fmt.Errorf("event is %q, expected NAME=START[-END][:NODE,...] with Unix seconds", text)
	}
	return period, nil
}

// Write prints one line for each period, from the submissions of all results together. The error also reports a failed verification.
func (report Report) Write(output io.Writer, results []*throughput.Result) error {
	m := measurement{capacity: report.Capacity}
	for _, result := range results {
		m.steps = append(m.steps, result.Steps...)
	}
	periods, err := m.measurePeriods(report.Periods)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, f := range periods {
		fmt.Fprintln(&text, f.formatLine())
		if report.HasTimeline {
			fmt.Fprintf(&text, "\n%s\n%s\n", throughput.FormatTable(f.listSecondRows()), throughput.FormatTable(f.listPhaseRows()))
		}
	}
	verdict, failure := throughput.CombineVerdicts(results)
	fmt.Fprintf(&text, "  %s\n  %s\n", describeClients(results), verdict)
	_, err = io.WriteString(output, text.String())
	return errors.Join(failure, err)
}

func (f *figures) formatLine() string {
	outcome := "no goal"
	if misses, hasGoals := f.listMisses(); misses != nil {
		outcome = "MISSED (" + strings.Join(misses, "; ") + ")"
	} else if hasGoals {
		outcome = "met"
	}
	if f.before.getP99() > f.getMaxSteadyP99() {
		outcome += ", BUT SLOW BEFORE THE EVENT"
	}
	formatWindows := func(format func(window) string) string {
		return format(f.before) + ", " + format(f.during) + ", " + format(f.after)
	}
	var peakMebibytes int
	for _, second := range f.whole.cluster {
		for _, node := range second.Nodes {
			peakMebibytes = max(peakMebibytes, node.ResidentMebibytes)
		}
	}
	whole, first, last := f.whole.submissions, findLastShard(f.before.cluster), findLastShard(f.during.cluster)
	parts := []string{
		fmt.Sprintf("%s %v: %s", f.Name, f.Excluded, outcome),
		fmt.Sprintf("lost %.3f + %.3f s", f.during.lostSeconds, f.after.lostSeconds),
		fmt.Sprintf("gap %.2f s", f.whole.longestGap),
		"p50/p99 " + formatWindows(func(w window) string { return fmt.Sprintf("%.0f/%.0f", w.submissions.GetQuantile(0.5), w.getP99()) }) + " ms",
		fmt.Sprintf("normal after %.0f, %.0f s", f.during.recoverySeconds, f.after.recoverySeconds),
		"served " + formatWindows(func(w window) string { return fmt.Sprintf("%.0f", w.servedRate) }) + "/s",
		fmt.Sprintf("503s %d, connection errors %d, timeouts %d", whole.Refusals, whole.ConnectionErrors, whole.Timeouts),
		fmt.Sprintf("new connections %d", f.all.sumSpan(f.whole.span).Connections),
		"takeovers " + formatCounts(throughput.CountTakeovers(f.whole.cluster...)),
		fmt.Sprintf("sequencer %s to %s", first.Sequencer, last.Sequencer),
	}
	if !slices.Equal(first.WriteSet, last.WriteSet) {
		parts = append(parts, fmt.Sprintf("write set %v to %v", first.WriteSet, last.WriteSet))
	}
	if f.Excluded != nil && len(f.after.cluster) > 0 {
		parts = append(parts, fmt.Sprintf("counts after %.0f s", f.rejoinSeconds))
	}
	if f.capacity > 0 {
		parts = append(parts, fmt.Sprintf("capacity %.0f/s, lost %.0f%% of precertificates and %.0f%% of all",
			f.capacity, 100*f.during.precertificates.GetLostShare(), 100*f.during.submissions.GetLostShare()))
	}
	parts = append(parts, fmt.Sprintf("peak RSS %d MiB", peakMebibytes))
	return strings.NewReplacer("+Inf", "∞", "NaN", "-", " []:", ":").Replace(strings.Join(parts, " | "))
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[cause], cause))
	}
	return cmp.Or(strings.Join(parts, ", "), "0")
}

func (f *figures) listSecondRows() [][]string {
	rows := [][]string{{"Second", "Sent", "Served", "Lost %", "p50", "p99", "503", "Errors", "Timeouts", "Connections", "Sequencer", "Takeovers", "Nodes' refusals", "Cores by node"}}
	for index := f.before.first; index < f.whole.limit; index++ {
		all, surviving, cluster := f.all[index], f.surviving[index], f.selectClusterSeconds(span{index, index + 1})[0]
		label := fmt.Sprint(index - f.during.first)
		if index == f.after.first {
			label += " (end)"
		}
		var cores []string
		for _, name := range slices.Sorted(maps.Keys(cluster.Nodes)) {
			cores = append(cores, fmt.Sprintf("%s:%.1f", name, cluster.Nodes[name].Cores))
		}
		numbers := fmt.Sprintf("%d %d %.1f %.0f %.0f %d %d %d %d", all.Scheduled, all.Receipts, 100*surviving.GetLostShare(), surviving.GetQuantile(0.5),
			surviving.GetQuantile(0.99), surviving.Refusals, surviving.ConnectionErrors, surviving.Timeouts, all.Connections)
		rows = append(rows, slices.Concat([]string{label}, strings.Fields(numbers), []string{
			cluster.Shard.Sequencer, formatCounts(throughput.CountTakeovers(cluster)), formatCounts(throughput.CountRefusals(cluster)), strings.Join(cores, " "),
		}))
	}
	return rows
}

// listPhaseRows has a column for each of the fault's first seconds. A receipt counts in the second in which it ends.
func (f *figures) listPhaseRows() [][]string {
	const singleSeconds = 4
	header, columns := []string{"Mean/p99, ms", "Before"}, [][]throughput.ClusterSecond{f.before.cluster}
	singleCount := min(singleSeconds, len(f.during.cluster))
	for i := range singleCount {
		header, columns = append(header, fmt.Sprint("Second ", i)), append(columns, f.during.cluster[i:i+1])
	}
	rows := [][]string{append(header, "Later", "After")}
	for _, name := range f.timeline.ListPhases() {
		rows = append(rows, []string{name})
	}
	for _, seconds := range append(columns, f.during.cluster[singleCount:], f.after.cluster) {
		phases := f.timeline.SummarizePhases(seconds)
		for i := 1; i < len(rows); i++ {
			cell := ""
			if phase, isFound := phases[rows[i][0]]; isFound {
				cell = fmt.Sprintf("%.1f/%.4g", phase.Mean, phase.P99)
			}
			rows[i] = append(rows[i], cell)
		}
	}
	return rows
}

// describeClients tells whether the clients limited the measurement, and what their monitors received.
func describeClients(results []*throughput.Result) string {
	var submissions, receipts, failedReads int64
	var cpuSeconds, sendLag, bulkRate float64
	var tailingRates []float64
	warning := ""
	for _, result := range results {
		for _, step := range result.Steps {
			submissions += step.Submissions
			receipts += step.Submissions - step.Unanswered - step.FinalErrors
			failedReads += step.Tailing.Failures + step.Bulk.Failures
			cpuSeconds += step.Generator.CPUSeconds
			bulkRate += step.Bulk.EntriesPerSecond
			sendLag = max(sendLag, step.Generator.SendLag.P99)
			if step.Tailing.Requests > 0 {
				tailingRates = append(tailingRates, step.Tailing.MinEntriesPerSecond)
			}
			if step.Generator.FellBehind {
				warning = " (A CLIENT FELL BEHIND)"
			}
		}
	}
	text := fmt.Sprintf("Clients: %d receipts for %d submissions, %.0f CPU seconds, send lag p99 %.0f ms%s; %d failed reads", receipts, submissions, cpuSeconds, sendLag, warning, failedReads)
	if tailingRates != nil {
		text += fmt.Sprintf("; the slowest tailing monitor read %.0f entries/s", slices.Min(tailingRates))
	}
	if bulkRate > 0 {
		text += fmt.Sprintf("; downloads read %.0f entries/s", bulkRate)
	}
	return text
}
