package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// minLinkBytesPerSecond gives a probe the time to follow the batches that may precede it on the link.
const minLinkBytesPerSecond = 1 << 20

// writeProbe tests the link that carries the writes to a node, with a call that waits for no fsync.
// See journal/bug-silent-write-link.md.
type writeProbe struct {
	isPending bool
	// silenceDuration grows by pollInterval with each poll that succeeds while a probe is pending, so a pause
	// of either node does not count. Any response on the write link resets it, and so does a failed poll.
	silenceDuration time.Duration
	// roundTrip is that of the last response on the write link. It extends the timeout, so a link that is only slow causes no series of handovers.
	roundTrip time.Duration
}

func (m *Machine) probeWriteLink(name topology.NodeName) {
	probe := &m.peers[name].writeProbe
	if name == m.Name || probe.isPending {
		return
	}
	probe.isPending = true
	// The probe needs its own event. The calls of one event share a round, whose response waits for the fsync of its appends.
	m.Environment.After(time.Millisecond, func() {
		request := &protocolpb.Request{Operation: &protocolpb.Request_Poll{Poll: &protocolpb.Poll{}}}
		sendTime := m.Environment.Now()
		m.Environment.CallMember(name, request, m.extendTimeout(callTimeout), func(_ *protocolpb.Response, err error) {
			if probe.isPending = false; err == nil {
				probe.recordResponse(m.Environment.Now().Sub(sendTime))
			}
		})
	})
}

func (p *writeProbe) recordResponse(roundTrip time.Duration) {
	p.silenceDuration, p.roundTrip = 0, roundTrip
}

func (p *writeProbe) recordPoll(err error) {
	if err != nil {
		p.silenceDuration = 0
	} else if p.isPending {
		p.silenceDuration += pollInterval
	}
}

func (m *Machine) isWriteLinkSilent(name topology.NodeName) bool {
	if !m.isReachable(name) {
		return false
	}
	unpublishedBytes := 0
	for _, s := range m.shards {
		if s.term != nil {
			unpublishedBytes += s.term.committer.unpublishedBytes
		}
	}
	probe, transferDuration := m.peers[name].writeProbe, time.Duration(unpublishedBytes)*time.Second/minLinkBytesPerSecond
	return probe.silenceDuration >= m.extendTimeout(silenceTimeout)+(probe.roundTrip+transferDuration).Truncate(pollInterval)
}

// hasSilentWriteLinks reports whether no majority can receive the term's writes, although a member that cannot answers polls.
func (t *term) hasSilentWriteLinks() bool {
	m, membership := t.machine, t.head.Membership
	return slices.ContainsFunc(membership.Members(), m.isWriteLinkSilent) &&
		!membership.HasMajority(func(member topology.NodeName) bool { return m.isReachable(member) && !m.isWriteLinkSilent(member) })
}
