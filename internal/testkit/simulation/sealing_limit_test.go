package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

// startLaggingSealing returns a world whose shard is limited to 100 entries per second at 64 unsealed entries, which is the rate of submitFor.
func startLaggingSealing(t *testing.T) (w *world, sequencer *host) {
	w, sequencer, _, _ = startSchedule(t, 3)
	sequencer.process.machine.Limits.UnsealedCount = 2
	return w, sequencer
}

// sealSegment trims one segment of 16 entries on each of hosts, if it is published.
func sealSegment(t *testing.T, hosts []*host) {
	for _, h := range hosts {
		base, _ := h.getReplica().Bounds()
		h.process.flushJournal()
		require.NoError(t, h.getReplica().Trim(base+16))
	}
}

func TestCommitsSlowToTheRateOfSealing(t *testing.T) {
	t.Parallel()
	w, sequencer := startLaggingSealing(t)
	var backlogs []ct.TreeSize
	for range 30 {
		sequencer.submitFor(time.Second)
		sealSegment(t, w.hosts)
		base, published := sequencer.getReplica().Bounds()
		backlogs = append(backlogs, published-base)
	}
	require.InDelta(t, float64(backlogs[19]), float64(backlogs[29]), 16, "the backlog has stopped growing")
	require.Less(t, slices.Max(backlogs), ct.TreeSize(200))
	_, queueDelays := sequencer.measureCommits(100, 10*time.Millisecond)
	require.Greater(t, slices.Max(queueDelays), 500*time.Millisecond)
}

func TestShardKeepsCommittingWithoutSealing(t *testing.T) {
	t.Parallel()
	w, sequencer := startLaggingSealing(t)
	sequencer.submitFor(30 * time.Second)
	receiptCount, epoch := w.checker.receiptCount, sequencer.getStatus().Epoch
	sequencer.submitFor(5 * time.Second)
	require.Greater(t, w.checker.receiptCount, receiptCount)
	require.Equal(t, epoch, sequencer.getStatus().Epoch)
}

func TestMinorityThatDoesNotTrimSlowsNoCommit(t *testing.T) {
	t.Parallel()
	w, sequencer := startLaggingSealing(t)
	for range 100 {
		sequencer.submitFor(100 * time.Millisecond)
		sealSegment(t, w.hosts[1:])
	}
	w.runFor(50 * time.Millisecond)
	require.Equal(t, w.checker.serialCount, w.checker.receiptCount)
}
