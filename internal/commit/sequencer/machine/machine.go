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

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Limits bounds a Machine's memory and batch rate.
type Limits struct {
	// BatchInterval is the least mean time between two rounds. It must be
	// at least a millisecond, or timestamps would advance faster than the clock.
	BatchInterval time.Duration
	// QueueBytes bounds the submissions of a shard that await a batch.
	QueueBytes int
	// BatchBytes is the size at which a batch or an append is cut.
	BatchBytes int
	// UnpublishedBytes bounds a shard's unpublished batches.
	UnpublishedBytes int
	// RetainedBytes bounds the published batches that all shards together keep for lagging members.
	RetainedBytes int
	// WindowKeys is the number of recent keys that a shard retains at least.
	WindowKeys int
	// LoadedWindowKeys is the number of keys that a takeover reads at most.
	LoadedWindowKeys int
}

// DefaultLimits are those of production.
var DefaultLimits = Limits{
	BatchInterval:    14 * time.Millisecond,
	QueueBytes:       32 << 20,
	BatchBytes:       4 << 20,
	UnpublishedBytes: 24 << 20,
	RetainedBytes:    96 << 20,
	WindowKeys:       1 << 16,
	LoadedWindowKeys: 1 << 14,
}

// Options configures a Machine.
type Options struct {
	Name topology.NodeName
	// Signers lists the shards, in the same order on every node.
	Signers []*ct.Signer
	// Settings are those of this node's file. They apply to a shard only until its head has some.
	Settings map[ct.ShardName]protocol.Settings
	// EvidenceSources are those that Environment.FetchEvidence asks.
	EvidenceSources EvidenceSources
	HasMirror       bool
	Limits          Limits
	Environment     Environment
	Logger          *slog.Logger
	// AlignPeriod adjusts the time until the next tick. It may be nil.
	AlignPeriod func(time.Duration) time.Duration
	// CountTakeover is called after each completed takeover. It may be nil.
	CountTakeover func(ct.ShardName, Cause)
}

// Machine is one node's sequencer or standby for every shard. It is not safe for
// concurrent use.
type Machine struct {
	Options
	statusExchange
	roundTimer
	allowance policy.Allowance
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
		m.shards = append(m.shards, &shard{
			machine: m, env: options.Environment, signer: signer,
			logger: options.Logger.With("shard", signer.Name), issuers: newIssuerCache(), stalls: map[topology.NodeName]stall{},
			memberSuspensions: map[topology.NodeName]time.Time{},
		})
	}
	m.Environment.After(0, m.tick)
	return m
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
	m.Environment.After(period, m.tick)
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
		s.replicateRestriction()
		s.refreshClock(s.latestHead.Membership.Current)
	}
	m.refreshAllowance()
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
	// Problem says why the shard has no sequencer, if this node has tried.
	Problem string
	// HasForked means that the shard never signs again.
	HasForked bool
	// LacksClockAgreement means that this node serves the shard although fewer than f+1 members' clocks agree.
	LacksClockAgreement bool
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

// Status describes every shard.
func (m *Machine) Status() (statuses []ShardStatus) {
	for _, s := range m.shards {
		statuses = append(statuses, ShardStatus{
			Name: s.signer.Name, IsServing: s.isServing(), IsStandby: s.isStandby(), Epoch: s.latestEpoch, Head: s.latestHead,
			Problem: s.problem, HasForked: s.restriction.ForkReason != "", Takeovers: s.takeovers, LacksClockAgreement: s.isServing() && !s.clock.isAgreed,
		})
	}
	return statuses
}
