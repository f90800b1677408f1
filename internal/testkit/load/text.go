package load

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
)

const maxPrintedGaps = 5

func (r *run) showProgress(ctx context.Context) {
	var previousReceipts, previousEntries int64
	s := r.statistics
	for elapsed := time.Second; r.sleepUntil(ctx, elapsed); elapsed += time.Second {
		s.mutex.Lock()
		counts, latency := s.total.counts, s.recentLatency.getLatency()
		s.recentLatency = histogram{}
		s.mutex.Unlock()
		entries := s.readers[readerTailing].entries.Load() + s.readers[readerBulk].entries.Load()
		_, _ = fmt.Fprintf(r.options.Progress, "%5.0fs %6d receipts/s  p50 %6.1f ms  p99 %6.1f ms %8d entries/s read  (total: %d refusals, %d transport errors, %d final errors)\n",
			elapsed.Seconds(), counts.Receipts-previousReceipts, latency.P50, latency.P99, entries-previousEntries,
			counts.Refusals, counts.TransportErrors, counts.FinalErrors)
		previousReceipts, previousEntries = counts.Receipts, entries
	}
}

// String formats the report for a terminal.
func (report *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d receipts in %.1f s: %.0f receipts/s, p99 %.1f ms, %.3f lost issuance seconds (seed %d)\n",
		report.Receipts, report.Seconds, report.ReceiptsPerSecond, report.Latency.P99, report.LostIssuanceSeconds, report.Seed)
	report.formatSubmissions(&text)
	report.formatReaders(&text)
	report.formatGaps(&text)
	if report.StalledConnectionsOpened > 0 {
		fmt.Fprintf(&text, "Stalled connections opened: %d\n", report.StalledConnectionsOpened)
	}
	generator := report.Generator
	fmt.Fprintf(&text, "Generator: %.1f CPU seconds, send lag p99 %.1f ms, %.2f s waiting for leaves, %d connections opened\n",
		generator.CPUSeconds, generator.SendLag.P99, generator.StarvedSeconds, generator.ConnectionsOpened)
	if generator.FellBehind {
		text.WriteString("WARNING: the generator fell behind, so these figures understate the log. Give the client more cores or file descriptors.\n")
	}
	if generator.CorpusExhausted {
		text.WriteString("WARNING: the run ended early because the corpus was exhausted.\n")
	}
	if report.FirstError != "" {
		fmt.Fprintf(&text, "First final error for a valid submission: %q\n", report.FirstError)
	}
	var aligned strings.Builder
	table := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	_, _ = table.Write([]byte(text.String())) // a strings.Builder cannot fail
	_ = table.Flush()
	return aligned.String()
}

func (report *Report) formatSubmissions(text *strings.Builder) {
	text.WriteString("\nsubmissions\tcount\treceipts\tfinal errors\tunanswered\trefusals\ttransport errors\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tlost s\n")
	formatRow := func(name string, s Summary) {
		if s.Submissions > 0 {
			fmt.Fprintf(text, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.3f\n", name, s.Submissions, s.Receipts, s.FinalErrors,
				s.Unanswered, s.Refusals, s.TransportErrors, s.Latency.P50, s.Latency.P99, s.Latency.P999, s.Latency.Max, s.LostIssuanceSeconds)
		}
	}
	formatRow("all valid", report.Summary)
	for _, name := range history.ClassNames {
		formatRow(name, report.Classes[name])
	}
	if len(report.Endpoints) > 1 {
		for _, name := range slices.Sorted(maps.Keys(report.Endpoints)) {
			formatRow("first to "+name, report.Endpoints[name])
		}
	}
}

func (report *Report) formatReaders(text *strings.Builder) {
	header := "\nreaders\trequests\tfailures\tentries/s\tslowest entries/s\tMB/s\tcheckpoint p99 ms\ttile p99 ms\n"
	for _, kind := range readerKinds {
		if s := report.Readers[kind]; s.Requests > 0 {
			fmt.Fprintf(text, "%s%s\t%d\t%d\t%.0f\t%.0f\t%.1f\t%.1f\t%.1f\n", header, kind, s.Requests, s.Failures, s.EntriesPerSecond,
				s.MinEntriesPerSecond, float64(s.Bytes)/1e6/report.Seconds, s.CheckpointLatency.P99, s.TileLatency.P99)
			header = ""
		}
	}
}

func (report *Report) formatGaps(text *strings.Builder) {
	fmt.Fprintf(text, "\nWrite gaps: longest %.3f s, %d of at least %s\n", report.LongestWriteGap.Seconds, len(report.WriteGaps), minReportedGap)
	gaps := slices.SortedFunc(slices.Values(report.WriteGaps), func(a, b history.Gap) int { return cmp.Compare(b.Seconds, a.Seconds) })
	for _, gap := range gaps[:min(len(gaps), maxPrintedGaps)] {
		fmt.Fprintf(text, "  %.3f s on %s, %.3f s into the run (%s)\n",
			gap.Seconds, gap.Log, gap.Start.Sub(report.Start).Seconds(), gap.Start.Format("15:04:05.000"))
	}
}
