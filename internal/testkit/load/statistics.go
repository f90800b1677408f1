package load

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
)

const (
	reportVersion  = 1
	minReportedGap = 50 * time.Millisecond
	// The generator fell behind if its p99 send lag exceeds both maxSendLag and
	// maxLagShare of the p99 latency, or it lacked leaves for maxStarvedShare of the run.
	maxSendLag      = 5 * time.Millisecond
	maxLagShare     = 0.25
	maxStarvedShare = 0.05
)

// groupStatistics accumulates a Summary.
type groupStatistics struct {
	counts                  Summary
	latency, attemptLatency histogram
	secondLatencies         []histogram // parallel to counts.Series
}

// getSecond extends the series to offset. The pointers are valid until the next call.
func (group *groupStatistics) getSecond(offset time.Duration) (*Second, *histogram) {
	index := int(offset / time.Second)
	for len(group.counts.Series) <= index {
		group.counts.Series = append(group.counts.Series, Second{})
		group.secondLatencies = append(group.secondLatencies, histogram{})
	}
	return &group.counts.Series[index], &group.secondLatencies[index]
}

func (group *groupStatistics) addAttempt(event *history.Event) {
	group.attemptLatency.addDuration(event.End - event.Start)
	switch second, _ := group.getSecond(event.End); {
	case event.Receipt != nil:
		group.counts.Receipts++
		second.Receipts++
	case event.IsRefusal():
		group.counts.Refusals++
		second.Refusals++
	case event.IsFinalError():
		if group.counts.FinalErrors++; group.counts.FinalErrors == 1 {
			group.counts.FirstError = fmt.Sprintf("status %d: %s", event.Status, strings.TrimSpace(event.Detail))
		}
	case strings.Contains(event.Detail, "timeout"):
		group.counts.TransportErrors++
		second.Timeouts++
	default:
		group.counts.TransportErrors++
		second.ConnectionErrors++
	}
}

func (group *groupStatistics) addOutcome(last *history.Event) {
	second, secondLatency := group.getSecond(last.Scheduled)
	group.counts.Submissions++
	second.Scheduled++
	latency := last.End - last.Scheduled
	invalid := last.Class == history.ClassInvalid
	if last.Receipt != nil || invalid && last.IsFinalError() {
		group.latency.addDuration(latency)
		secondLatency.addDuration(latency)
	} else if !last.IsFinalError() {
		group.counts.Unanswered++
	}
	if !invalid && (last.Receipt == nil || latency > ReceiptDeadline) {
		second.Lost++
	}
}

func (group *groupStatistics) buildSummary() Summary {
	summary := group.counts
	summary.secondLatencies = group.secondLatencies
	summary.Latency, summary.AttemptLatency = group.latency.getLatency(), group.attemptLatency.getLatency()
	for i, second := range summary.Series {
		summary.Series[i].Latency = group.secondLatencies[i].getLatency()
		if second.Lost > 0 {
			summary.LostIssuanceSeconds += float64(second.Lost) / float64(second.Scheduled)
		}
	}
	return summary
}

// readerStatistics accumulates a ReaderSummary. It is safe for concurrent use.
type readerStatistics struct {
	entries atomic.Int64

	mutex                          sync.Mutex
	counts                         ReaderSummary
	checkpointLatency, tileLatency histogram
	readerEntryCounts              []int64
}

func (s *readerStatistics) addRead(event *history.Event, succeeded bool, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts.Requests++
	if !succeeded {
		s.counts.Failures++
		return
	}
	s.counts.Bytes += int64(byteCount)
	if event.Kind == history.KindCheckpoint {
		s.checkpointLatency.addDuration(event.End - event.Start)
	}
	if event.Kind == history.KindTile {
		s.tileLatency.addDuration(event.End - event.Start)
	}
}

func (s *readerStatistics) addFinishedReader(entryCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readerEntryCounts = append(s.readerEntryCounts, entryCount)
}

func (s *readerStatistics) buildSummary(seconds float64) ReaderSummary {
	summary := s.counts
	summary.CheckpointLatency, summary.TileLatency = s.checkpointLatency.getLatency(), s.tileLatency.getLatency()
	if summary.Entries = s.entries.Load(); summary.Entries > 0 {
		summary.EntriesPerSecond = float64(summary.Entries) / seconds
		summary.MinEntriesPerSecond = float64(slices.Min(s.readerEntryCounts)) / seconds
	}
	return summary
}

// statistics accumulates a Report. It is safe for concurrent use.
type statistics struct {
	readers map[string]*readerStatistics

	mutex     sync.Mutex
	total     groupStatistics
	classes   [len(history.ClassNames)]groupStatistics
	endpoints []groupStatistics
	gaps      []history.GapTracker
	sendLag   histogram
	// recentLatency covers the receipts since the last progress line.
	recentLatency     histogram
	receiptsPerSecond float64
}

func newStatistics(logs []history.Log) *statistics {
	s := &statistics{
		readers:   make(map[string]*readerStatistics),
		endpoints: make([]groupStatistics, len(logs[0].Endpoints)),
		gaps:      make([]history.GapTracker, len(logs)),
	}
	for _, kind := range readerKinds {
		s.readers[kind] = new(readerStatistics)
	}
	return s
}

func (s *statistics) updateGroups(sent *submission, event *history.Event, update func(*groupStatistics, *history.Event)) {
	update(&s.classes[sent.class], event)
	if sent.class != history.ClassInvalid {
		update(&s.total, event)
		update(&s.endpoints[sent.firstEndpoint], event)
	}
}

func (s *statistics) addAttempt(sent *submission, event *history.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateGroups(sent, event, (*groupStatistics).addAttempt)
}

func (s *statistics) addOutcome(sent *submission, last *history.Event, start time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateGroups(sent, last, (*groupStatistics).addOutcome)
	s.gaps[last.Log].AddEvent(last, start)
	s.sendLag.addDuration(last.FirstStart - last.Scheduled)
	if last.Receipt != nil {
		s.recentLatency.addDuration(last.End - last.Scheduled)
	}
}

func (s *statistics) addConnection(offset time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	second, _ := s.total.getSecond(offset)
	second.Connections++
}

// endSchedule fixes the receipt rate, which excludes the drain.
func (s *statistics) endSchedule(length time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receiptsPerSecond = float64(s.total.counts.Receipts) / length.Seconds()
}

// buildReport requires that all traffic has stopped.
func (r *run) buildReport(length, cpu time.Duration) *Report {
	s := r.statistics
	report := &Report{
		Version: reportVersion, Seed: r.options.Seed, Start: r.start, Seconds: length.Seconds(),
		Summary: s.total.buildSummary(), ReceiptsPerSecond: s.receiptsPerSecond,
		Classes: make(map[string]Summary), Endpoints: make(map[string]Summary), Readers: make(map[string]ReaderSummary),
		WriteGaps:                []history.Gap{},
		StalledConnectionsOpened: r.stalledCount.Load(),
		Generator: GeneratorSummary{
			SendLag: s.sendLag.getLatency(), StarvedSeconds: r.workload.starved.Seconds(),
			CPUSeconds: cpu.Seconds(), ConnectionsOpened: r.connectionCount.Load(), CorpusExhausted: r.workload.exhausted,
		},
	}
	report.Generator.FellBehind = report.Generator.StarvedSeconds > maxStarvedShare*report.Seconds ||
		report.Generator.SendLag.P99 > max(float64(maxSendLag.Milliseconds()), maxLagShare*report.Latency.P99)
	for class, name := range history.ClassNames {
		report.Classes[name] = s.classes[class].buildSummary()
	}
	for i, endpoint := range r.logs[0].Endpoints {
		report.Endpoints[endpoint.Name] = s.endpoints[i].buildSummary()
	}
	for kind, readers := range s.readers {
		report.Readers[kind] = readers.buildSummary(report.Seconds)
	}
	for i, log := range r.logs {
		s.gaps[i].VisitGaps(log.Name, r.start, func(gap history.Gap) {
			if gap.Seconds >= minReportedGap.Seconds() {
				report.WriteGaps = append(report.WriteGaps, gap)
			}
			if gap.Seconds > report.LongestWriteGap.Seconds {
				report.LongestWriteGap = gap
			}
		})
	}
	slices.SortFunc(report.WriteGaps, func(a, b history.Gap) int { return a.Start.Compare(b.Start) })
	return report
}
