package operator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutsideEvidenceIsOnEveryAnsweringSequencerNode(t *testing.T) {
	var silent, without, with NodeStatus
	without.EvidenceSourceCount, with.EvidenceSourceCount = new(0), new(1)
	require.True(t, hasOutsideEvidence([]NodeStatus{silent, with}))
	require.False(t, hasOutsideEvidence([]NodeStatus{with, without}))
	require.False(t, hasOutsideEvidence([]NodeStatus{silent}))
}
