package machine

import (
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// maxHaltRetryDelay lets five standbys of a halted shard write as many objects as the sequencer of an idle one.
const maxHaltRetryDelay = time.Minute

// haltRetry delays the takeovers of a halted shard, because each one reads and claims the ring.
// The delay is the age of the halt. It ends with the restart of a member, which may have another disk.
type haltRetry struct {
	startTime, nextAttemptTime time.Time
	// followers are those of the last halted term.
	followers []*follower
}

func (s *shard) recordHalt(t *term) {
	if !errors.Is(t.err, ErrHalted) || t.ring.writer == nil || t.cause != CauseMissingHeartbeat {
		return
	}
	now, retry := s.env.Now(), &s.mirror.haltRetry
	if s.hasMemberRestartedSinceHalt() {
		retry.startTime = now
	}
	retry.nextAttemptTime, retry.followers = now.Add(min(now.Sub(retry.startTime), maxHaltRetryDelay)), t.replicator.followers
}

// hasMemberRestartedSinceHalt is true before the first halt.
func (s *shard) hasMemberRestartedSinceHalt() bool {
	followers := s.mirror.haltRetry.followers
	return followers == nil || slices.ContainsFunc(s.latestHead.Membership.Members(), func(member topology.NodeName) bool {
		return s.hasReport(member) && !s.machine.includesCurrentBoot(followers, member)
	})
}

func (s *shard) isHaltRetryDelayed() bool {
	return s.env.Now().Before(s.mirror.haltRetry.nextAttemptTime) && !s.hasMemberRestartedSinceHalt()
}
