package witness

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestLateCosignatureDoesNotMoveTheNoteBack(t *testing.T) {
	var collector Collector
	for _, step := range []struct {
		second                int
		witnessName, expected string
	}{
		{1, "b", "1b"},
		{2, "b", "2b"},
		{1, "a", "2b"},
		{3, "b", "2b"}, // The slow witness could never reach a note that followed the fast one.
		{4, "b", "2b"},
		{3, "a", "3ab"},
	} {
		checkpoint := ct.Checkpoint{TreeHead: ct.TreeHead{Timestamp: ct.Timestamp(1000 * step.second)}, Note: []byte(strconv.Itoa(step.second))}
		collector.addCosignature(checkpoint, step.witnessName, []byte(step.witnessName))
		require.Equal(t, step.expected, string(collector.BuildNote()))
	}
}
