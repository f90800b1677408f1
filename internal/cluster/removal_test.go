package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalHistoryIgnoresOnlyRecordsFromOlderCaches(t *testing.T) {
	for name, test := range map[string]struct {
		next     record
		expected removalState
	}{
		"restored from before the removal": {record{RemovalCount: 1}, removalState{2, true}},
		"restored from after the removal":  {record{RemovalCount: 2}, removalState{2, false}},
		"restored without a count":         {record{}, removalState{2, false}},
		"registered with a stale disk":     {record{BootID: "boot", RemovalCount: 1}, removalState{2, false}},
		"tombstone without a count":        {record{Removed: true}, removalState{2, true}},
		"later tombstone":                  {record{Removed: true, RemovalCount: 3}, removalState{3, true}},
	} {
		history := removalHistory{"n4": {count: 2, isRemoved: true}}
		test.next.Name = "n4"
		history.applyRecord(test.next)
		require.Equal(t, test.expected, history["n4"], name)
	}
}
