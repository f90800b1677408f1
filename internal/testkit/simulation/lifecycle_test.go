package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestShardFreezesAtConfiguredTimeDespiteOneWrongClock(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	configureHosts(protocol.Settings{WriteSetSize: 3, FreezeTime: ct.NewTimestamp(w.now().Add(20 * time.Second))}, w.hosts...)
	a.clockOffset = 365 * 24 * time.Hour
	w.runFor(10 * time.Second)
	w.expect(w.obtainReceipts(3, 5*time.Second), "receipts before the freeze time")
	w.runFor(12 * time.Second)
	w.expect(!w.obtainReceipts(1, 2*time.Second), "no receipt after the freeze time")

	configureHosts(protocol.Settings{WriteSetSize: 3}, w.hosts...)
	w.findSequencer().crash()
	w.expect(!w.obtainReceipts(1, 5*time.Second) && w.findSequencer() != nil, "the freeze to outlast its configuration")
}

func TestRetirementNeedsFreezeAndIsPermanent(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	freezeShard := func(done func(error)) { w.findSequencer().process.machine.Freeze(shardName, done) }
	retireShard := func(done func(error)) { w.findSequencer().process.machine.Retire(shardName, done) }
	w.expect(w.runCommand(retireShard) != nil, "a refusal to retire an active shard")
	w.expectReceipts(1)
	w.expect(w.runCommand(freezeShard) == nil && w.runCommand(retireShard) == nil, "a frozen shard to retire")
	a.crash()
	w.expect(!w.obtainReceipts(1, 5*time.Second), "no receipt from a retired shard")
	w.expect(w.runCommand(freezeShard) == nil && w.findSequencer().getStatus().Head.Lifecycle == protocol.Retired, "the shard to stay retired")
}

// The queue outlives a term, so a pending freeze must not be confirmed by a term that does not freeze.
func TestFreezeThatSpansAChangeOfTermIsNotConfirmedFalsely(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	c.crash()
	w.runFor(time.Minute)
	b.crash()
	a.submitNew()
	w.runFor(100 * time.Millisecond)
	err := w.runCommand(func(done func(error)) {
		a.process.machine.Freeze(shardName, done)
		b.start()
	})
	w.expect(err != nil || !w.obtainReceipts(3, 5*time.Second), "no receipt after a confirmed freeze")
}
