package simulation

import (
	"errors"
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

func TestHaltedShardSignsNothing(t *testing.T) {
	t.Parallel()
	const reason = "the mirror holds a fork"
	s := startImport(1)
	s.expect(s.runCutover(s.hosts[0]) == nil && s.obtainReceipts(1, 5*time.Second), "a serving shard")
	for _, h := range s.hosts {
		h.submitNew()
		s.expect(s.runCommand(func(done func(error)) { h.process.machine.Halt(shardName, reason, done) }) == nil, "an accepted halt")
	}
	s.expectNoSignature()
	for _, h := range s.hosts {
		s.expect(strings.Contains(h.getStatus().Problem, reason), "the reason in the status")
		s.expect(errors.Is(h.runRecover(nil), machine.ErrHalted), "a refused recovery")
		h.startTakeover()
		s.expectNoSignature()
	}
	s.requireNoViolation(t, 0)
}
