package machine

import (
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	pollInterval = 100 * time.Millisecond
	pollTimeout  = time.Second
	// steadyPollInterval applies while isSteady, to the members on nodes other than this one and a sequencer's.
	steadyPollInterval = 700 * time.Millisecond
)

// peer is what the last poll of a storage node revealed. One poll carries the
// heartbeats and reports of all shards.
type peer struct {
	isPolling bool
	// pendingDuration is the age of the unanswered poll. It grows only with ticks, so a
	// pause of this process does not count.
	pendingDuration time.Duration
	// silenceDuration also includes the polls that have failed since the last success.
	silenceDuration time.Duration
	// needsPadding is set from an overdue write to or copy from the node, until the next successful poll that had padding.
	needsPadding bool
	writeProbe   writeProbe
	// roundTrip is the duration of the last successful poll, and minRoundTrip that of the shortest to its boot.
	roundTrip, minRoundTrip time.Duration
	// answerTime and completionTime are those of the last successful poll and of
	// the last poll. failureTime is that of the first failure since the last success.
	answerTime, completionTime, failureTime time.Time
	// returnTime is that of the first success since the last failure.
	returnTime time.Time
	// downTime is when the membership table last listed the failing node as down.
	downTime      time.Time
	bootID        protocol.BootID
	acceptsBlocks bool
	clock         time.Time
	reports       map[ct.ShardName]protocol.Report
}

func (p *peer) estimateClock(now time.Time) time.Time { return p.clock.Add(now.Sub(p.answerTime)) }

func (m *Machine) recordRoundTrip(name topology.NodeName, roundTrip time.Duration) {
	if name != m.Name {
		m.Monitor.RecordCall(monitor.Poll, name, roundTrip)
	}
}

// extendTimeout adapts a timeout after which another node counts as failed. The unit is a whole tick.
func (m *Machine) extendTimeout(timeout time.Duration) time.Duration {
	return timeout + m.allowance.Truncate(pollInterval)
}

func (m *Machine) isReachable(name topology.NodeName) bool {
	p := m.peers[name]
	return p != nil && p.failureTime.IsZero() && m.Environment.Now().Sub(p.answerTime) < m.extendTimeout(pollTimeout+2*pollInterval)
}

// getFailureDuration returns for how long every poll of the node has failed.
func (m *Machine) getFailureDuration(name topology.NodeName) (duration time.Duration, isFailing bool) {
	if p := m.peers[name]; p != nil && !p.failureTime.IsZero() {
		return p.completionTime.Sub(p.failureTime), true
	}
	return 0, false
}

// isSilent reports whether the node's polls fail, or one has been pending for timeout.
func (m *Machine) isSilent(name topology.NodeName, timeout time.Duration) bool {
	p := m.peers[name]
	return p != nil && (!p.failureTime.IsZero() || p.pendingDuration >= m.extendTimeout(timeout))
}

// getReport returns the last polled report of a reachable member.
func (s *shard) getReport(member topology.NodeName) (report protocol.Report, isKnown bool) {
	if s.machine.isReachable(member) {
		report, isKnown = s.machine.peers[member].reports[s.signer.Name]
	}
	return report, isKnown
}

// pollPeers polls the write sets of the shards that this node leads or stands by for.
func (m *Machine) pollPeers() {
	shardsByMember := map[topology.NodeName][]*shard{}
	for _, s := range m.shards {
		for _, member := range s.listPolledMembers() {
			shardsByMember[member] = append(shardsByMember[member], s)
		}
	}
	isSteady := m.isSteady()
	for _, member := range slices.Sorted(maps.Keys(shardsByMember)) {
		if !isSteady || m.isSequencer(member) || member == m.Name || m.Environment.Now().Sub(m.peers[member].answerTime) >= steadyPollInterval {
			m.pollPeer(member, shardsByMember[member])
		}
	}
}

func (m *Machine) isSequencer(name topology.NodeName) bool {
	return slices.ContainsFunc(m.shards, func(s *shard) bool { return s.latestEpoch.Owner == name })
}

// isSteady reports whether this node only stands by, and every polled member, including each sequencer's, has answered its
// last poll and follows the latest epoch. A sequencer's failure ends that state before any timeout, so it is detected no later.
func (m *Machine) isSteady() bool {
	return !m.Monitor.HasLongPoll() && !slices.ContainsFunc(m.shards, func(s *shard) bool {
		members := s.listPolledMembers()
		return s.term != nil || !slices.Contains(members, s.latestEpoch.Owner) || slices.ContainsFunc(members, func(member topology.NodeName) bool {
			report, _ := s.getReport(member)
			return !s.isFollowingSequencer(member) || report.Promised != s.latestEpoch || report.SuspicionCount > 0 || m.peers[member].isPolling
		})
	})
}

func (s *shard) listPolledMembers() protocol.WriteSet {
	switch {
	case s.term != nil:
		return s.latestHead.Membership.Members().Union(s.plan.writeSet).Union(s.plan.suspects).Union(s.term.takeover.probedMembers)
	case s.isStandby():
		return s.latestHead.Membership.Members().Union(s.plan.writeSet).Union(s.plan.suspects)
	default:
		return nil
	}
}

func (m *Machine) pollPeer(name topology.NodeName, shards []*shard) {
	p := m.peers[name]
	if p == nil {
		p = &peer{reports: map[ct.ShardName]protocol.Report{}}
		m.peers[name] = p
	}
	if p.isPolling {
		return
	}
	p.isPolling = true
	poll := &protocolpb.Poll{Caller: string(m.Name)}
	if p.needsPadding {
		poll.Padding = pollPadding
	}
	for _, s := range shards {
		poll.Shards = append(poll.Shards, &protocolpb.Poll_Shard{Name: string(s.signer.Name), Heartbeat: s.encodeHeartbeat(), Unreachable: s.encodeSuspicion()})
	}
	request := &protocolpb.Request{Operation: &protocolpb.Request_Poll{Poll: poll}}
	sendTime := m.Environment.Now()
	m.Environment.CallMember(name, request, m.extendTimeout(pollTimeout), func(response *protocolpb.Response, err error) {
		defer m.advance()
		now := m.Environment.Now()
		p.isPolling, p.pendingDuration, p.completionTime = false, 0, now
		p.writeProbe.recordPoll(err)
		if err != nil {
			if p.failureTime.IsZero() {
				p.failureTime = now
			}
			return
		}
		if !p.failureTime.IsZero() {
			p.returnTime = now
		}
		p.answerTime, p.failureTime, p.roundTrip = now, time.Time{}, now.Sub(sendTime)
		m.recordRoundTrip(name, p.roundTrip)
		p.silenceDuration, p.needsPadding = 0, p.needsPadding && poll.Padding == nil
		if p.roundTrip < p.minRoundTrip || p.bootID != protocol.BootID(response.BootId) {
			p.minRoundTrip = p.roundTrip
		}
		p.bootID, p.clock = protocol.BootID(response.BootId), ct.Timestamp(response.Clock).Time()
		p.acceptsBlocks = response.AcceptsBlocks
		clear(p.reports)
		for i, s := range shards {
			if report, err := protocol.ParseReport(name, response, i); err == nil {
				p.reports[s.signer.Name] = report
				s.observe(report.Promised, report.GetLatestHead())
				s.observeRestriction(report)
				s.observeSuspension(report, p.clock)
			}
		}
	})
}

// probePeers suspends the takeover until isSufficient, or until each of members
// has reported on the shard or failed to.
func (t *takeover) probePeers(members protocol.WriteSet, isSufficient func() bool) {
	if isSufficient() {
		return
	}
	t.probedMembers = members
	defer func() { t.probedMembers = nil }()
	startTime := t.env.Now()
	t.machine.pollPeers()
	t.waitUntil(2*pollTimeout, func() bool {
		return isSufficient() || members.Count(func(member topology.NodeName) bool {
			_, isKnown := t.getReport(member)
			p := t.machine.peers[member]
			return p.completionTime.After(startTime) && (isKnown || !p.failureTime.IsZero())
		}) == len(members)
	})
}

// probeStorageNodes probes every storage node, and returns those that do not report on the shard. A node whose
// configuration lacks it proposes no settings, and its empty report says nothing about its disk.
// The groups are small enough not to delay the commits of other shards.
func (t *takeover) probeStorageNodes() (silent []topology.Node) {
	const groupSize = 128
	for group := range slices.Chunk(topology.SelectByRole(t.env.Nodes(), topology.RoleStorage), groupSize) {
		t.probePeers(topology.ListNames(group), func() bool { return t.err != nil })
		silent = append(silent, slices.DeleteFunc(group, func(node topology.Node) bool {
			report, _ := t.getReport(node.Name)
			return report.ProposedSettings.Exists()
		})...)
	}
	return silent
}
