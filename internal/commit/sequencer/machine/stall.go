package machine

import (
	"crypto/sha3"
	"maps"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
)

// stallRetention is how long a stalled node that receives no more writes stays excluded from the write set.
const stallRetention = 3 * policy.OutageTimeout

// pollPadding exceeds a jumbo frame, and does not compress. A path that loses only large packets
// then loses the heartbeats as it does the appends, whereas a stalled disk delays only the appends.
var pollPadding = sha3.SumSHAKE128(nil, 10<<10)

// stall is the time for which one boot of a follower has completed no write, while a majority has.
type stall struct {
	bootID     protocol.BootID
	duration   time.Duration
	updateTime time.Time
}

// refreshStalls runs at each tick. It judges followers by their writes, which polls do not test.
func (s *shard) refreshStalls() {
	now := s.env.Now()
	maps.DeleteFunc(s.stalls, func(name topology.NodeName, known stall) bool {
		return known.bootID != s.machine.peers[name].bootID || now.Sub(known.updateTime) > stallRetention
	})
	if s.term == nil {
		return
	}
	for _, f := range s.term.replicator.followers {
		if f.pendingTime.IsZero() {
			continue
		}
		if now.Sub(f.pendingTime) >= s.machine.extendTimeout(appendStallTimeout) {
			s.machine.peers[f.name].needsPadding = true
			s.machine.probeWriteLink(f.name)
			if f.pendingPull != nil && f.source != nil {
				s.machine.peers[f.source.name].needsPadding = true
			}
		}
		if now.Sub(s.term.committer.lastBatchTime) < 2*idleInterval {
			s.stalls[f.name] = stall{f.bootID, s.stalls[f.name].duration + pollInterval, now}
		}
	}
}

// isStalled reports whether the named node answers polls but has long stopped writing.
func (s *shard) isStalled(name topology.NodeName) bool {
	return s.stalls[name].duration >= policy.OutageTimeout
}
