package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomPlanIsRepeatableAndWithinFaultModel(t *testing.T) {
	for nodeCount, maxConcurrentFaults := range map[int]int{3: 1, 4: 1, 5: 2, 9: 2} {
		rounds, err := PlanRandomFaults(7, nodeCount, 1000, ListKinds())
		require.NoError(t, err)
		repeated, _ := PlanRandomFaults(7, nodeCount, 1000, ListKinds())
		require.Equal(t, rounds, repeated)

		faultCount, kinds := 0, map[Kind]bool{}
		for _, round := range rounds {
			require.LessOrEqual(t, len(round.Faults), maxConcurrentFaults)
			for index, fault := range round.Faults {
				require.Less(t, fault.Target, nodeCount-index)
				require.True(t, fault.Kind != ColdStart || len(round.Faults) == 1)
				kinds[fault.Kind] = true
				faultCount++
			}
		}
		require.Equal(t, 1000, faultCount)
		require.Len(t, kinds, len(ListKinds()))
	}
}
