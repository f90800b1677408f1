package node

import (
	"math"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryIsLimitedUnlessTheEnvironmentSetsALimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for variable, expected := range map[string]int64{"": minMemoryLimitBytes, "off": math.MaxInt64} {
		t.Setenv("GOMEMLIMIT", variable)
		debug.SetMemoryLimit(math.MaxInt64)
		synctest.Test(t, func(t *testing.T) {
			go limitMemory(t.Context())
			time.Sleep(2 * memoryLimitInterval)
			require.Equal(t, expected, debug.SetMemoryLimit(-1))
		})
	}
}

func TestMemoryLimitLeavesRoomForGarbage(t *testing.T) {
	require.EqualValues(t, minMemoryLimitBytes, computeMemoryLimit(600<<20))
	require.EqualValues(t, 5<<30, computeMemoryLimit(4<<30))
}
