package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

// See journal/browser-rules.md.
func TestStatusTimestampChangesOnlyAtTheFreeze(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	getTimestamp := func() ct.Timestamp { return w.findSequencer().getStatus().Head.StatusTimestamp }
	creationTimestamp := getTimestamp()
	w.expect(creationTimestamp > 0 && creationTimestamp <= ct.NewTimestamp(w.now()), "the time of the creation")
	a.crash()
	w.runFor(10 * time.Second)
	w.expectReceipts(1)
	w.runFor(10 * time.Second)
	w.expect(getTimestamp() == creationTimestamp, "no change by a takeover or an entry")

	commandTimestamp := ct.NewTimestamp(w.now())
	w.expect(w.runCommand(func(done func(error)) { w.findSequencer().process.machine.Freeze(shardName, done) }) == nil, "a freeze")
	freezeTimestamp := getTimestamp()
	w.expect(freezeTimestamp >= commandTimestamp && freezeTimestamp <= ct.NewTimestamp(w.now()), "the time of the freeze")
	w.runFor(10 * time.Second)
	w.expect(w.runCommand(func(done func(error)) { w.findSequencer().process.machine.Retire(shardName, done) }) == nil, "a retirement")
	w.expect(getTimestamp() == freezeTimestamp, "no change by the tombstone")
}
