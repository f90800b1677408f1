package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

func TestSynchronousShardSurvivesAnUndetectedRestoreWithMemory(t *testing.T) {
	t.Parallel()
	// The restored tail becomes shorter than the ring's, as long, or longer.
	for entryCount := range 5 {
		w := restoreWithMemory(t, startIdleSynchronousWorld, func(original *world) { original.expectReceipts(2) })
		w.runFor(time.Second)
		for range entryCount {
			w.findSequencer().submitNew()
		}
		w.runFor(time.Second)
		w.expectRecovery()
	}
}

func TestSourceAheadOfRestoredMemoryHaltsNothing(t *testing.T) {
	t.Parallel()
	w := restoreWithMemory(t, startIdleSynchronousWorld, func(original *world) { original.expectReceipts(2) })
	signed := w.checker.lastSigned
	w.findSequencer().process.machine.EndTerm(shardName, signed, "a witness is ahead", func(error) {})
	w.expect(w.runUntil(2*time.Second, func() bool { return w.checker.lastSigned != signed }), "a signature before the next idle batch")
	w.expectRecovery()
	w.expectNoHalt()
}

func TestSourceAheadOfRestoredMemoryAndBucketStopsSignatures(t *testing.T) {
	t.Parallel()
	w := restoreWithMemory(t, startIdleSynchronousWorld, func(original *world) {
		restoreBucket := original.backUpBucket()
		original.expectReceipts(2)
		restoreBucket()
	})
	w.findSequencer().process.machine.EndTerm(shardName, w.checker.lastSigned, "a witness is ahead", func(error) {})
	w.expectNoSignatureAfterColdStart()
	w.expectReason(verdict.ReasonRequiredHeadAhead)
}

// The copy's empty head has the tree and the revision of the leaving head, and a later timestamp.
func TestRestoredMemoryDoesNotReopenAClosedRing(t *testing.T) {
	t.Parallel()
	w := restoreWithMemory(t, startIdleSynchronousWorld, func(original *world) { original.changeMode(protocol.Asynchronous) })
	w.runFor(2 * time.Second)
	w.proposeMirrorMode(true)
	w.runFor(time.Second)
	w.expectNoSignatureAfterColdStart()
	w.expectReason(verdict.ReasonRingAhead)
}

// Only the generation can stop such machines, because the record has no checkpoint of the synchronous mode.
func TestSuspendedMemoryFromAnAsynchronousPeriodSignsNothing(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *world{
		"before the first entry": func(t *testing.T) *world { return startShardBeforeEntry(t, 3) },
		"after a detachment": func(t *testing.T) *world {
			w, a, _, _ := startSynchronousSchedule(t)
			w.mirror.isDown = true
			a.expectDetachment()
			w.expectReceipts(1)
			w.mirror.isDown = false
			return w
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := restoreWithMemory(t, start, func(original *world) {
				original.mirror.isRecordBlocked = true // The mode may begin before the next record.
				original.changeMode(protocol.Synchronous)
				original.mirror.isRecordBlocked = false
				original.runLoad(3 * time.Second)
			})
			w.pauseAllHosts()
			w.expectNoSignatureAfterColdStart()
		})
	}
}

func TestRestoredMemoryWithAnEarlierClockSignsNoEarlierTimestamp(t *testing.T) {
	t.Parallel()
	w := restoreWithMemory(t, startIdleSynchronousWorld, func(original *world) {
		original.runFor(1500 * time.Millisecond)
		original.signOneEntry()
	})
	w.findSequencer().startTakeover()
	w.expectRecovery()
}
