package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestAttemptOfFormerTermAddsNoCosignature(t *testing.T) {
	var collector Collector
	former := ct.Checkpoint{TreeHead: ct.TreeHead{Timestamp: 1}, Note: []byte("former")}
	collector.DiscardExpired(former.Timestamp)
	collector.Clear()
	collector.addCosignature(former, "witness", nil)
	require.Empty(t, collector.BuildNote())
	collector.addCosignature(ct.Checkpoint{TreeHead: ct.TreeHead{Timestamp: 2}, Note: []byte("current")}, "witness", nil)
	require.Equal(t, "current", string(collector.BuildNote()))
}
