// Package monitor finds the nodes that are late, from the durations of real calls and writes.
//
// It has one rule: a node is late if its delay in some kind of operation is much greater than other nodes' delay
// in the same kind. A delay that all share therefore makes no node late. A verdict affects only where work runs,
// never what is committed. The package has no timer or socket, so the simulation runs it too.
// See journal/peer-monitor.md.
package monitor

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// Kind is a kind of operation whose durations are comparable between nodes. Reports carry the values.
type Kind uint32

// The kinds up to Read are calls to a node. The others are operations of this node.
const (
	// Poll is a small call that needs no disk.
	Poll Kind = iota
	// Lookup is a call to the deduplication index.
	Lookup
	// Read fetches a tile, or part of a segment.
	Read
	// Timer is the time from a timer's deadline until it runs.
	Timer
	// JournalWrite and LockWrite are durable writes of a write set member and of a lock member.
	JournalWrite
	LockWrite
	// ownLoad is Timer in the periods in which the process was busy. That delay would move along with the work.
	ownLoad
	kindCount
)

func (k Kind) String() string {
	return [kindCount]string{"poll", "lookup", "read", "timer", "journal write", "lock write", "own load"}[k]
}

func (k Kind) isCall() bool { return k <= Read }

const (
	// Period is the interval between two calls of EndPeriod.
	Period = 500 * time.Millisecond
	// reportPeriodCount is the number of periods for which a report counts as a reference.
	reportPeriodCount = 3
	// comparedPeerCount of the called nodes are asked for their reports.
	comparedPeerCount = 4
	// A process that gets busyShare of the machine is delayed by its own work, and not by a fault.
	busyShare = 0.5
	// sharedDelayFactor covers a heartbeat, and the poll that reports it.
	sharedDelayFactor = 2
	// longPollDelay is below TCP's least retransmission timeout of 200 ms.
	longPollDelay = 150 * time.Millisecond
)

// Report is what a node tells others about itself.
type Report struct {
	IsLate bool
	// Delays has the peak delay of each kind of operation that the node performs.
	Delays map[Kind]time.Duration
}

type receivedReport struct {
	Report
	periodNumber int
}

// Finding is the evidence that this node is late.
type Finding struct {
	Kind             Kind
	Delay, Reference time.Duration
}

// Monitor is one node's view of itself and of the nodes that it calls. It is safe for concurrent use.
type Monitor struct {
	self          topology.NodeName
	now           func() time.Time
	hedgeDelays   [kindCount]hedge.DelayEstimator
	minHedgeDelay atomic.Int64

	mutex        sync.Mutex
	periodNumber int
	series       [kindCount]map[topology.NodeName]*series
	reports      map[topology.NodeName]receivedReport
	// verdicts concern whole nodes, this one included.
	verdicts map[topology.NodeName]*verdict
}

// New returns the monitor of the node self. Without calls of EndPeriod, it only demotes sources.
func New(self topology.NodeName, now func() time.Time) *Monitor {
	m := &Monitor{self: self, now: now, reports: map[topology.NodeName]receivedReport{}, verdicts: map[topology.NodeName]*verdict{}}
	for kind := range kindCount {
		m.series[kind] = map[topology.NodeName]*series{}
	}
	return m
}

// getSeries needs the mutex.
func (m *Monitor) getSeries(kind Kind, name topology.NodeName) *series {
	s := m.series[kind][name]
	if s == nil {
		s = &series{idlePeriodCount: maxPeriodCount}
		m.series[kind][name] = s
	}
	return s
}

// RecordCall adds the latency of a successful call to the named node.
func (m *Monitor) RecordCall(kind Kind, name topology.NodeName, latency time.Duration) {
	m.hedgeDelays[kind].RecordLatency(latency)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getSeries(kind, name).addLatency(latency)
}

// RecordDelay adds the duration of one of this node's own operations.
func (m *Monitor) RecordDelay(kind Kind, delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getSeries(kind, m.self).addDelay(max(0, delay))
}

// StartWrite is RecordDelay for a write that lasts until finish is called. One that hangs counts in every period.
func (m *Monitor) StartWrite(kind Kind) (finish func()) {
	startTime := m.now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.getSeries(kind, m.self)
	s.pendingTime = startTime
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		s.addDelay(m.now().Sub(startTime))
		if s.pendingTime.Equal(startTime) {
			s.pendingTime = time.Time{}
		}
	}
}

// GetDistance returns the shortest round trip of the last minutes' polls of the named node, or 0 if there were none.
func (m *Monitor) GetDistance(name topology.NodeName) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s := m.series[Poll][name]; s != nil {
		return s.getLeastLatency()
	}
	return 0
}

// GetAllowance returns what this node adds to the timeouts after which another counts as failed. It covers the node's own
// recurring stalls, and the delay that it has toward every peer: replacing a node removes neither. No other single node can raise it.
func (m *Monitor) GetAllowance() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var delays []time.Duration
	for name, s := range m.series[Poll] {
		if name != m.self && s.idlePeriodCount < current.periodCount {
			delays = append(delays, s.compute(current, period.getLongest))
		}
	}
	allowance := m.getSeries(Timer, m.self).compute(recurring, period.getLongest)
	if len(delays) > 0 {
		allowance = max(allowance, sharedDelayFactor*slices.Min(delays))
	}
	return allowance
}

// HasLongPoll reports whether a recent poll took as long as a retransmission. A lossy link delays few polls, so
// only frequent ones to all peers tell soon whose link it is.
func (m *Monitor) HasLongPoll() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.series[Poll] {
		if s.compute(peak, period.getLongest) >= longPollDelay {
			return true
		}
	}
	return false
}

// IsLate reports whether the named node, which may be this one, should lose the work that others can do.
func (m *Monitor) IsLate(name topology.NodeName) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isLate(name)
}

func (m *Monitor) isLate(name topology.NodeName) bool {
	return m.verdicts[name] != nil && m.verdicts[name].isLate(m.now())
}

func (m *Monitor) markLate(name topology.NodeName) {
	if m.verdicts[name] == nil {
		m.verdicts[name] = &verdict{}
	}
	m.verdicts[name].markLate(m.now())
}

// GetReport returns what other nodes pass to AddReport.
func (m *Monitor) GetReport() Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := Report{IsLate: m.isLate(m.self), Delays: map[Kind]time.Duration{}}
	for kind := range kindCount {
		if delay, isKnown := m.computeOwnDelay(kind, peak); isKnown {
			report.Delays[kind] = delay
		}
	}
	return report
}

// AddReport stores the report of another node.
func (m *Monitor) AddReport(name topology.NodeName, report Report) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reports[name] = receivedReport{report, m.periodNumber}
	if report.IsLate {
		m.markLate(name)
	}
}

// HasReport reports whether the named node has answered in the last periods.
func (m *Monitor) HasReport(name topology.NodeName) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, hasReport := m.reports[name]
	return hasReport
}

// listCalledNodes returns the other nodes that have recently answered calls of kind.
func (m *Monitor) listCalledNodes(kind Kind) (names []topology.NodeName) {
	for name, s := range m.series[kind] {
		if name != m.self && s.hasSamples() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (m *Monitor) listDelays(kind Kind, names []topology.NodeName, selected statistic) (delays []time.Duration) {
	for _, name := range names {
		delays = append(delays, m.series[kind][name].computeDelay(selected))
	}
	return delays
}

// computeOwnDelay attributes to this node the delay that most of its calls' targets have. Reads differ too much in size for that.
func (m *Monitor) computeOwnDelay(kind Kind, selected statistic) (delay time.Duration, isKnown bool) {
	if !kind.isCall() {
		s := m.getSeries(kind, m.self)
		return s.computeDelay(selected), s.hasSamples()
	}
	if names := m.listCalledNodes(kind); kind != Read && len(names) > 1 {
		return selectLowerMedian(m.listDelays(kind, names, selected)), true
	}
	return 0, false
}

// EndPeriod judges all nodes. processorShare is the part of the machine's CPU time that this process, and the
// kernel for it, have used in the period. It returns the evidence if this node is late in this period, or nil.
func (m *Monitor) EndPeriod(processorShare float64) (finding *Finding) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.now()
	if processorShare >= busyShare {
		m.getSeries(ownLoad, m.self).addDelay(m.getSeries(Timer, m.self).periods[0].getRootMeanSquare())
	}
	for kind := range kindCount {
		if kind.isCall() {
			m.judgeCalledNodes(kind)
		} else if s := m.getSeries(kind, m.self); !s.pendingTime.IsZero() {
			s.addDelay(now.Sub(s.pendingTime))
		}
		finding = cmp.Or(m.judgeSelf(kind), finding)
	}
	m.periodNumber++
	for _, all := range m.series {
		for name, s := range all {
			if s.startPeriod(m.periodNumber); s.idlePeriodCount > 2*distancePeriodCount {
				delete(all, name)
			}
		}
	}
	maps.DeleteFunc(m.reports, func(_ topology.NodeName, r receivedReport) bool {
		return m.periodNumber-r.periodNumber >= reportPeriodCount
	})
	maps.DeleteFunc(m.verdicts, func(_ topology.NodeName, v *verdict) bool { return now.Sub(v.endTime) > 2*v.duration })
	return finding
}

func (m *Monitor) judgeSelf(kind Kind) *Finding {
	var references []time.Duration
	for _, report := range m.reports {
		if delay, isKnown := report.Delays[kind]; isKnown {
			references = append(references, max(delay, report.Delays[Timer])) // A shortage of CPU time delays every kind.
		}
	}
	if delay, _ := m.computeOwnDelay(kind, sustained); exceedsReference(delay, references, m.getSeries(ownLoad, m.self).computeDelay(peak)) {
		m.markLate(m.self)
		return &Finding{Kind: kind, Delay: delay, Reference: selectLowerMedian(references)}
	}
	return nil
}

// judgeCalledNodes compares the targets of one kind of call. Only late polls concern a node's other work.
func (m *Monitor) judgeCalledNodes(kind Kind) {
	names := m.listCalledNodes(kind)
	references, timerDelay := m.listDelays(kind, names, peak), m.getSeries(Timer, m.self).computeDelay(peak)
	for i, name := range names {
		s := m.series[kind][name]
		delay := s.computeDelay(sustained)
		explanation := max(timerDelay, m.reports[name].Delays[ownLoad])
		if delay <= toleratedDelay || !exceedsReference(delay, slices.Concat(references[:i], references[i+1:]), explanation) {
			continue
		}
		if kind == Poll {
			m.markLate(name)
		} else {
			s.verdict.markLate(m.now())
		}
	}
}

// SelectReferences returns the nodes whose reports the next EndPeriod needs: none while this node has little delay, and
// otherwise some that it calls, and those of listColleagues, which have its roles.
func (m *Monitor) SelectReferences(listColleagues func() []topology.NodeName) []topology.NodeName {
	names, hasDelay := m.sampleCalledNodes()
	if !hasDelay {
		return nil
	}
	return append(names, listColleagues()...)
}

func (m *Monitor) sampleCalledNodes() (names []topology.NodeName, hasDelay bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for kind := range kindCount {
		delay, _ := m.computeOwnDelay(kind, recurring)
		hasDelay = hasDelay || delay > toleratedDelay
	}
	for _, kind := range []Kind{Poll, Lookup} {
		// Each node takes those after its own name, which spreads the calls.
		called := m.listCalledNodes(kind)
		first, _ := slices.BinarySearch(called, m.self)
		names = append(names, slices.Concat(called[first:], called[:first])[:min(len(called), comparedPeerCount)]...)
	}
	return names, hasDelay
}
