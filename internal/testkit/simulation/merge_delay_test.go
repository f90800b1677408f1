package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

var absentCheckpoint = machine.MonitoredCheckpoint{IsMonitored: true, IsAbsent: true}

func (w *world) uploadMonitoredCheckpoint() {
	w.monitoredCheckpoint = machine.MonitoredCheckpoint{IsMonitored: true, Timestamp: ct.Timestamp(w.now().UnixMilli())}
}

func (w *world) requireServingWithoutReceipts(t *testing.T) {
	require.False(t, w.obtainReceipts(1, 3*time.Second))
	require.NotNil(t, w.findSequencer())
}

func TestNewShardIssuesNoReceiptBeforeMonitorsCanReadIt(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	closeAfterTest(t, w)
	w.monitoredCheckpoint = absentCheckpoint
	w.createSynchronousShard()
	w.requireServingWithoutReceipts(t)
	w.uploadMonitoredCheckpoint()
	w.expectReceipts(1)
}

func TestOnlyTheFirstUploadToABucketIsExemptFromTheMergeDelay(t *testing.T) {
	t.Parallel()
	w := startShardBeforeEntry(t, 3)
	w.monitoredCheckpoint = absentCheckpoint
	w.expectReceipts(1)
	w.uploadMonitoredCheckpoint()
	w.expectReceipts(1)

	// The bucket is emptied, and no process remembers its checkpoint.
	w.monitoredCheckpoint = absentCheckpoint
	w.restartAllHosts()
	w.requireServingWithoutReceipts(t)

	for _, h := range w.hosts {
		h.ringLocation = "other-bucket"
	}
	w.restartAllHosts()
	w.expectReceipts(1)
}
