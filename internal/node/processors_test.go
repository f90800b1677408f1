package node

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountRisesAtOnceAndFallsAfterTheHistory(t *testing.T) {
	history := newLoadHistory()
	expectFall := func(previousCount int) {
		for range loadSampleCount - 1 {
			require.Equal(t, previousCount, history.recordSample(0, 0))
		}
		require.Equal(t, 1, history.recordSample(0, 0))
	}
	expectFall(unlimitedProcessorCount)
	require.Equal(t, 3, history.recordSample(2*maxCPUTimePerProcessor, 0))
	expectFall(3)
	// A process that other programs starve has a backlog without CPU time.
	require.Equal(t, unlimitedProcessorCount, history.recordSample(0, maxRunnableCount+1))
	expectFall(unlimitedProcessorCount)
}

func TestIdleProcessUsesOneProcessorUnlessTheEnvironmentSetsACount(t *testing.T) {
	initialCount := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(initialCount)
	for variable, expectedCount := range map[string]int{"": 1, "3": initialCount} {
		t.Setenv("GOMAXPROCS", variable)
		runtime.GOMAXPROCS(initialCount)
		synctest.Test(t, func(t *testing.T) {
			go func() { _ = adaptProcessorCount(t.Context(), func() bool { return true }) }()
			time.Sleep(time.Minute)
			require.Equal(t, expectedCount, runtime.GOMAXPROCS(0))
		})
	}
}
