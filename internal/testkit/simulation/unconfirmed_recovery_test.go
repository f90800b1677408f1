package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

func (h *host) runUnconfirmedRecover() error {
	return h.world.runCommand(func(done func(error)) {
		h.process.machine.Recover(shardName, machine.Recovery{RequiresQuorum: true}, done)
	})
}

// The command may have read the ring before it showed a restore. Only B has the last receipt's entry.
func TestUnconfirmedRecoveryBesideARestoredBucketOmitsNoMember(t *testing.T) {
	t.Parallel()
	w, a, b, c, _ := restoreBucketAndDisk(t)
	w.uploadRingAgain()
	startHosts(a, c)
	w.runFor(time.Second)
	require.Equal(t, verdict.ReasonNoQuorum, verdict.GetReason(a.runUnconfirmedRecover()))
	w.expectNoSignature()
	b.start()
	w.expectRecovery()
}

// The operator's machine may reach B, so that the forecast has no risk.
func TestUnconfirmedRecoveryOmitsNoMemberThatTheSequencerCannotReach(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	restoreCluster := w.backUpCluster()
	c.crash()
	w.signOneEntry()
	restoreCluster(a)
	w.setPartition(true, b, a, c)
	startHosts(a, b, c)
	w.runFor(time.Second)
	require.Equal(t, verdict.ReasonNoQuorum, verdict.GetReason(a.runUnconfirmedRecover()))
	w.setPartition(false, b, a, c)
	w.expectRecovery()
}

func TestUnconfirmedRecoveryResumesFromAnIntactRing(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSynchronousSchedule(t)
	w.close()
	startHosts(a, c)
	require.NoError(t, a.runUnconfirmedRecover())
}
