package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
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
	w := startWorldWithRoles(t, 5, "AB", "CDE")
	w.nodes[1].Draining = true
	w.restartAllHosts()
	w.hosts[1].crash()
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}

func TestOneOfTwoFilesDoesNotDeclineAWitness(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 5, "AB", "CDE")
	w.hosts[1].evidenceSources.Names = []string{"witness"}
	w.restartAllHosts()
	w.hosts[1].crash()
	w.expectNoSignature()
	w.expect(strings.Contains(w.hosts[0].getStatus().Problem, "confirm the outside_evidence"), "the reason in the status")
	w.hosts[1].start()
	w.expectReceipts(3)
}

func TestOneOfTwoFilesCreatesNoShard(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 4, 3)
	closeAfterTest(t, w)
	w.nodes[1].Roles, w.nodes[2].Roles = []topology.Role{topology.RoleStorage}, []topology.Role{topology.RoleStorage}
	w.nodes[3].Roles = []topology.Role{topology.RoleSequencer}
	w.hosts[3].crash()
	w.runFor(10 * time.Millisecond)
	err := w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(shardName, done) })
	w.expect(strings.Contains(fmt.Sprint(err), "confirm the outside_evidence") && w.lock.value == nil, "a refusal before any write")
	w.nodes[3].Draining = true
	w.createShard()
	w.expectReceipts(3)
}

// A is the only sequencer node that runs, and B has kept its memory.
func TestMemberOfAPairRestartsBesideOneOfTwoSequencerNodes(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 3, "AC", "ABC")
	w.hosts[2].crash()
	w.expectWriteSet("A", "B")
	w.hosts[0].restart()
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}
