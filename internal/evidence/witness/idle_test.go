package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestIdleSynchronousShardKeepsACosignedCheckpoint(t *testing.T) {
	var collector Collector
	collector.addCosignature(ct.Checkpoint{TreeHead: ct.TreeHead{Timestamp: 1000}, Note: []byte("first\n")}, "witness", []byte("line\n"))
	for range 3 {
		collector.DiscardExpired(13_100)
		require.Equal(t, "first\nline\n", string(collector.BuildNote()))
	}
	collector.DiscardExpired(25_200)
	require.Nil(t, collector.BuildNote(), "the witness has missed a checkpoint")
}

// A takeover can be reported after the publisher has read its first checkpoint.
func TestNewestCheckpointCountsAfterAClear(t *testing.T) {
	var collector Collector
	idle := ct.Checkpoint{TreeHead: ct.TreeHead{Timestamp: 1000}, Note: []byte("idle")}
	collector.ObserveNewest(idle.Timestamp)
	collector.Clear()
	collector.ObserveNewest(idle.Timestamp)
	collector.addCosignature(idle, "witness", nil)
	require.Equal(t, "idle", string(collector.BuildNote()))
}
