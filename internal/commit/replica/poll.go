package replica

import (
	"maps"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const suspicionLifetime = 300 * time.Millisecond

// suspicion says that standby cannot reach the owner of epoch.
type suspicion struct {
	standby topology.NodeName
	epoch   protocol.Epoch
}

// answerPoll records heartbeats and suspicions, and reports on each requested
// shard. A shard that is not configured here gets an empty report.
func (s *Set) answerPoll(poll *protocolpb.Poll) (reports []*protocolpb.Report) {
	suspensions := s.DetectSuspension()
	for _, shard := range poll.Shards {
		current, suspicionCount, settings := state{}, 0, protocol.Settings{}
		if replica := s.replicas.Find(ct.ShardName(shard.Name)); replica != nil {
			if shard.Heartbeat != nil {
				replica.recordHeartbeat(protocol.ParseEpoch(shard.Heartbeat))
			}
			suspicionCount = replica.recordSuspicion(suspicion{topology.NodeName(poll.Caller), protocol.ParseEpoch(shard.Unreachable)})
			current, settings = replica.getState(), (*s.proposals.Load())[replica.log.Name]
		} else {
			current.tail = &tail{}
		}
		report := current.encodeProgress(s.options.MonotonicClock())
		report.SuspicionCount, report.Restriction = uint32(suspicionCount), current.restriction
		report.ProposedSettings = settings.Encode()
		report.WasSuspended = suspensions.WasSuspendedAt(current.head, current.maxSuspendedHeadTime)
		report.UnsealedCount = uint64(current.tail.countEntries(current.tail.end.Size()))
		reports = append(reports, report)
	}
	return reports
}

// ProposeSettings replaces Options.Settings.
func (s *Set) ProposeSettings(settings map[ct.ShardName]protocol.Settings) {
	s.proposals.Store(&settings)
}

func (r *Replica) recordHeartbeat(epoch protocol.Epoch) {
	r.updateState(func(s *state) {
		if s.promised.Admits(epoch) {
			s.lastHeartbeat = r.options.MonotonicClock()
			if epoch == s.head.Epoch {
				s.lastHeadEpochContact = s.lastHeartbeat
			}
		}
	})
}

// recordSuspicion adds added, unless its epoch is zero, and returns the number of
// current suspicions about the promised epoch.
func (r *Replica) recordSuspicion(added suspicion) int {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	now := r.options.MonotonicClock()
	if added.epoch.Counter != 0 {
		r.suspicions[added] = now
	}
	maps.DeleteFunc(r.suspicions, func(c suspicion, recordTime time.Time) bool {
		return c.epoch != r.state.promised || now.Sub(recordTime) > suspicionLifetime
	})
	return len(r.suspicions)
}
