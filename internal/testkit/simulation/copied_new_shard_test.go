package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

// The intact member has missed every entry, so only the copy markers distinguish this from an interrupted creation.
func TestMajorityAndLockRestoredToTheCreationSignNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	closeAfterTest(t, w)
	w.createShard()
	w.hosts[2].crash()
	w.expectReceipts(1)
	for _, h := range w.hosts[:2] {
		h.restoreDisk(vfs.NewCrashableMem())
		h.wasCopied = true
	}
	w.lock.value = w.lock.history[0]
	w.restartAllHosts()
	w.runFor(5 * time.Second)
	w.expectNoSignature()
}

func TestOperatorCompletesACreationOnCopiedDirectories(t *testing.T) {
	t.Parallel()
	for step, isComplete := 0, false; !isComplete && !t.Failed(); step++ {
		w := newWorld(1, 3, 3)
		closeAfterTest(t, w)
		for _, h := range w.hosts[:2] {
			h.wasCopied = true
		}
		w.restartAllHosts()
		w.runFor(10 * time.Millisecond)
		w.hosts[0].process.machine.Create(shardName, func(err error) { isComplete = err == nil })
		w.runEvents(step)
		if !isComplete {
			w.restartAllHosts()
			w.runFor(time.Second)
			if errors.Is(w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(shardName, done) }), machine.ErrAlreadyExists) {
				w.runRecoverWithRetries()
			}
		}
		w.expectReceipts(1)
		w.expect(step < 1000, "an uninterrupted creation to succeed")
		if w.violation != nil {
			t.Fatalf("step %d: %v", step, w.violation)
		}
	}
}
