package machine

import (
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Halt ends the shard's signing permanently: on this node at once, and on all others as
// soon as the lock accepts the reason. The caller must have signed proof of a fork.
func (m *Machine) Halt(name ct.ShardName, reason string, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		s.haltPermanently(reason)
		done(nil)
		return nil
	})
}

func (s *shard) haltPermanently(reason string) {
	if s.restriction.ForkReason == "" {
		s.restriction.ForkReason, s.nextHintTime = reason, time.Time{}
		s.logger.Error("halting the shard", "reason", reason)
		s.refreshHint()
		s.replicateRestriction()
	}
}

func (s *shard) checkForFork() error {
	return verdict.CheckRestriction(s.restriction).AsError()
}
