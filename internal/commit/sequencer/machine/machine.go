// Package machine is the sequencer protocol as a deterministic state machine: it
// has no clock, socket or lock of its own, so a seed replays any schedule.
//
// Read commit.go for the commit path and takeover.go for the takeover. standby.go
// decides when to take over, and package policy when to hand over; both affect liveness only.
package machine

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Limits bounds a Machine's memory and batch rate. Entries count with their compressed length, which is
// about 500 bytes. The queue and the windows hold a duration's worth of entries, up to these caps.
type Limits struct {
	// BatchInterval is the least mean time between two rounds. It must be
	// at least a millisecond, or timestamps would advance faster than the clock.
	BatchInterval time.Duration
	// PipelineDepth bounds the calls in flight at each step, and the batches that are not yet durable.
	PipelineDepth int
	// QueueBytes bounds the submissions of a shard that await a batch, each for at most queueTimeout.
	QueueBytes int
	// BatchBytes bounds a batch and an append. A full batch waits for no round.
	BatchBytes int
	// UnpublishedBytes bounds a shard's unpublished batches.
	UnpublishedBytes int
	// RetainedBytes bounds the published batches that all shards together keep for lagging members, each for at most retentionDuration.
	RetainedBytes int
	// UnsealedCount is the number of unsealed entries at which a shard is limited to sealingLimitRate.
	UnsealedCount int
	// Window is the recent keys that a shard retains at least, and LoadedWindow those that a takeover reads.
	Window, LoadedWindow WindowLimit
	// Ring has the ring's dimensions, or zero for those of production.
	Ring ring.Options
}

// WindowLimit selects the keys of the last Duration, but between MinKeyCount and MaxKeyCount.
type WindowLimit struct {
	Duration                 time.Duration
	MinKeyCount, MaxKeyCount int
}

// DefaultLimits are those of production. The durations in the comments are for 100,000 entries/s.
var DefaultLimits = Limits{
	BatchInterval:    14 * time.Millisecond,
	PipelineDepth:    8,
	QueueBytes:       96 << 20, // 2 s
	BatchBytes:       4 << 20,  // 80 ms
	UnpublishedBytes: 64 << 20, // 1.3 s
	RetainedBytes:    64 << 20, // 1.3 s
	UnsealedCount:    32 * ct.SegmentSize,
	Window:           WindowLimit{Duration: 3 * time.Second, MinKeyCount: 1 << 16, MaxKeyCount: 400_000},
	LoadedWindow:     WindowLimit{Duration: 3 * time.Second, MinKeyCount: 1 << 14, MaxKeyCount: protocol.MaxReadKeyCount},
}

// Options configures a Machine.
type Options struct {
	Name topology.NodeName
	// Signers lists the first shards, in the same order on every node.
	Signers []*ct.Signer
	// Settings are those of this node's file. They apply to a shard only until its head has some.
	Settings map[ct.ShardName]protocol.Settings
	// EvidenceSources are those that Environment.FetchEvidence asks.
	EvidenceSources EvidenceSources
	HasMirror       bool
	Limits          Limits
	Environment     Environment
	// Monitor receives the delays of polls and ticks, and says which nodes are late. It has the clock of Environment.
	Monitor *monitor.Monitor
	Logger  *slog.Logger
	// AlignPeriod adjusts the time until the next tick. It may be nil.
	AlignPeriod func(time.Duration) time.Duration
	// PreciseClock is like Environment.Now, but advances during an event. It only serves measurements, and may be nil.
	PreciseClock func() time.Time
	// GetMonitoredCheckpoint may be nil.
	GetMonitoredCheckpoint func(ct.ShardName) MonitoredCheckpoint
	// CountTakeover is called after each completed takeover. It may be nil.
	CountTakeover func(ct.ShardName, Cause)
}

// Machine is one node's sequencer or standby for every shard. It is not safe for
// concurrent use.
type Machine struct {
	Options
	statusExchange
	roundTimer
	allowance time.Duration
	shards    []*shard
	peers     map[topology.NodeName]*peer
	// isResigning is set at shutdown, and prevents further takeovers.
	isResigning bool
	suspensions protocol.SuspensionDetector
}

// New starts a machine as a standby for every shard.
func New(options Options) *Machine {
	m := &Machine{Options: options, statusExchange: newStatusExchange(options.Environment.Now()), peers: map[topology.NodeName]*peer{}}
	for _, signer := range options.Signers {
		m.AddShard(signer)
	}
	m.Environment.After(0, m.tick)
	return m
}

// AddShard makes the machine a standby for a shard of which it knows nothing, as after a start.
func (m *Machine) AddShard(signer *ct.Signer) {
	s := &shard{
		machine: m, env: m.Environment, signer: signer,
		logger: m.Logger.With("shard", signer.Name), issuers: newIssuerCache(), stalls: map[topology.NodeName]stall{},
		memberSuspensions: map[topology.NodeName]time.Time{},
	}
	m.shards = append(m.shards, s)
}

// RemoveShard ends the shard's term without a handover. Its pending callbacks start no other.
func (m *Machine) RemoveShard(name ct.ShardName) {
	if s, err := m.findShard(name); err == nil {
		// A suspended takeover may be iterating over the previous slice.
		m.shards = slices.DeleteFunc(slices.Clone(m.shards), func(other *shard) bool { return other == s })
		s.isRemoved = true
		s.advance()
	}
}

func (m *Machine) readPreciseClock() time.Time {
	if m.PreciseClock == nil {
		return m.Environment.Now()
	}
	return m.PreciseClock()
}

// Close ends all terms. No callback may run afterwards.
func (m *Machine) Close() {
	for _, s := range m.shards {
		s.endTerm(errors.New("node is stopping"))
		s.refuseQueue()
	}
}

func (m *Machine) tick() {
	period := pollInterval
	if m.AlignPeriod != nil {
		period = m.AlignPeriod(period)
	}
	dueTime := m.Environment.Now().Add(period)
	m.Environment.After(period, func() {
		m.Monitor.RecordDelay(monitor.Timer, m.Environment.Now().Sub(dueTime))
		m.tick()
	})
	m.detectSuspension()
	for _, p := range m.peers {
		if p.isPolling {
			p.pendingDuration += pollInterval
		}
		if p.isPolling || !p.failureTime.IsZero() {
			p.silenceDuration += pollInterval
		}
	}
	for _, s := range m.shards {
		s.refreshStalls()
		s.refreshPlan()
		s.refreshHint()
		s.refreshSealingLimit()
		s.replicateRestriction()
		s.storeHaltInRing()
		s.refreshMajorityTime()
		s.prepareModeEntry()
		s.refreshClock(s.latestHead.Membership.Current)
	}
	m.allowance = m.Monitor.GetAllowance()
	m.refreshDistance()
	m.pollPeers()
	m.exchangeStatus()
	m.reviewPlacement()
	m.advance()
}

func (m *Machine) advance() {
	for _, s := range m.shards {
		s.advance()
	}
}

// IsRemoteMember reports whether name is another node in the write set of any shard.
func (m *Machine) IsRemoteMember(name topology.NodeName) bool {
	return name != m.Name && slices.ContainsFunc(m.shards, func(s *shard) bool { return slices.Contains(s.latestHead.Membership.Current, name) })
}

// ErrNotConfigured refuses a request for a shard that this node's file lacks.
var ErrNotConfigured = errors.New("not configured")

func (m *Machine) findShard(name ct.ShardName) (*shard, error) {
	for _, s := range m.shards {
		if s.signer.Name == name {
			return s, nil
		}
	}
	return nil, fmt.Errorf("shard %q is %w on node %s", name, ErrNotConfigured, m.Name)
}

// ShardStatus is this node's view of one shard.
type ShardStatus struct {
	Name ct.ShardName
	// IsServing means that this node is the sequencer and accepts submissions.
	IsServing bool
	// IsStandby means that this node is one of those that may take over.
	IsStandby bool
	// Epoch and Head are the latest known here, committed or not.
	Epoch protocol.Epoch
	Head  protocol.Head
	// SignedHead is the last head that this node has published as the sequencer. It is zero unless IsServing.
	SignedHead protocol.Head
	// Problem says why the shard has no sequencer, if this node has tried.
	Problem string
	// Reason is set if Problem is a verdict.Refusal.
	Reason verdict.Reason
	// HasForked means that the shard never signs again.
	HasForked bool
	// LacksClockAgreement means that this node serves the shard although fewer than f+1 members' clocks agree.
	LacksClockAgreement bool
	Mirror              MirrorStatus
	// Takeovers lists this node's recent takeovers, oldest first.
	Takeovers []Takeover
}

// Takeover records one completed takeover.
type Takeover struct {
	Time     time.Time
	Epoch    protocol.Epoch
	Cause    Cause
	Duration time.Duration
	// Predecessor wrote the adopted tail, CommitGap before the first batch of Epoch.
	Predecessor topology.NodeName
	CommitGap   time.Duration
}

func (s *shard) getSignedHead() protocol.Head {
	if !s.isServing() {
		return protocol.Head{}
	}
	return s.term.published
}

// Status describes every shard.
func (m *Machine) Status() (statuses []ShardStatus) {
	for _, s := range m.shards {
		statuses = append(statuses, ShardStatus{
			Name: s.signer.Name, IsServing: s.isServing(), IsStandby: s.isStandby(), Epoch: s.latestEpoch, Head: s.latestHead, SignedHead: s.getSignedHead(),
			Problem: s.problem, Reason: s.problemReason, HasForked: s.restriction.ForkReason != "", Takeovers: s.takeovers,
			LacksClockAgreement: s.isServing() && !s.clock.isAgreed, Mirror: s.getMirrorStatus(),
		})
	}
	return statuses
}
