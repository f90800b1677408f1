package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

// configureMirror restarts all hosts with files of revision 2 that name a mirror, except that of deviating.
func (w *world) configureMirror(deviating *host, deviatingRevision protocol.Revision) {
	w.mirror = &mirror{}
	for _, h := range w.hosts {
		h.evidenceSources = machine.EvidenceSources{Revision: 2, Names: []string{"mirror"}}
	}
	deviating.removeMirror(deviatingRevision)
	w.restartAllHosts()
}

func (h *host) removeMirror(revision protocol.Revision) {
	h.evidenceSources, h.lacksMirror = machine.EvidenceSources{Revision: revision}, true
}

func TestOneFileWithoutMirrorSignsNothingAfterRollback(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		for _, revision := range []protocol.Revision{1, 2, 3} {
			w, _, _, _ := startSchedule(t, 3)
			w.configureMirror(w.hosts[index], revision)
			w.mirror.Generation.Number = 7
			w.expectNoSignature()
			w.expect(strings.Contains(fmt.Sprint(w.hosts[index].runRecover(nil)), "lacks the mirror"), "recover to name the missing source")
			w.expectNoSignature()
		}
	}
}

func TestColdStartWithOneFileWithoutMirrorClaimsGeneration(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		w, _, _, _ := startSchedule(t, 3)
		w.configureMirror(w.hosts[index], 1)
		w.expect(w.obtainReceipts(1, 5*time.Second) && w.getLockRecord().Head.Generation.Number > 0, "a receipt in a claimed generation")
	}
}

func TestMajorityOfFilesDeclinesSilentMirror(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	w.configureMirror(a, 3)
	w.mirror.isDown = true
	w.expectNoSignature()
	b.removeMirror(3)
	b.restart()
	w.expectReceipts(3)
}

func TestOneFileWithoutMirrorCreatesNoShard(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	defer w.close()
	a := w.hosts[0]
	w.configureMirror(a, 1)
	w.runFor(10 * time.Millisecond)
	err := w.runCommand(func(done func(error)) { a.process.machine.Create(shardName, done) })
	w.expect(strings.Contains(fmt.Sprint(err), "lacks the mirror") && w.lock.value == nil, "a refusal before any write")
	if w.violation != nil {
		t.Error(w.violation)
	}
}

func TestDrainedSequencerNodeDoesNotDelayColdStart(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 6, "ABC", "DEF")
	w.nodes[2].Draining = true
	w.restartAllHosts()
	w.hosts[1].crash()
	w.hosts[2].crash()
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}
