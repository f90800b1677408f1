package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestRefusalOfDisksBehindTheRingNamesItsCause(t *testing.T) {
	for expected, state := range map[string]struct {
		mode            protocol.MirrorMode
		restoreEvidence string
	}{
		"the bucket answers, so keep it":            {protocol.Synchronous, ""},
		"may have been restored: a key is missing.": {protocol.Synchronous, "a key is missing"},
		"has left the synchronous mode":             {protocol.Leaving, ""},
	} {
		head := protocol.Head{TreeHead: ct.TreeHead{Size: 10, Timestamp: 2}, Epoch: protocol.Epoch{Counter: 2}, Encoded: []byte{1}}
		head.Mirror.Mode = state.mode
		facts := RingFacts{Ring: ring.State{Head: head, RestoreEvidence: state.restoreEvidence}}
		err := facts.CheckDiskHead(protocol.Head{TreeHead: ct.TreeHead{Size: 5, Timestamp: 1}, Epoch: protocol.Epoch{Counter: 1}})
		require.Equal(t, ReasonRingAhead, GetReason(err))
		require.ErrorContains(t, err, expected)
	}
}
