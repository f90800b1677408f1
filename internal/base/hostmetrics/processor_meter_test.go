package hostmetrics

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleShareIsTheLowerOfMachineAndProcess(t *testing.T) {
	usage := Usage{elapsed: 1, processUser: 0.75, processKernel: 0.25, idle: 6, total: 8}
	require.InDelta(t, 0.75, usage.ComputeIdleShare(8), 0.001, "the machine limits it")
	require.InDelta(t, 0.5, usage.ComputeIdleShare(2), 0.001, "the processor count limits it")
}

func TestOwnShareIncludesKernelTimeUpToTheProcessTime(t *testing.T) {
	for name, test := range map[string]struct {
		usage         Usage
		expectedShare float64
	}{
		"packet processing":              {Usage{elapsed: 1, processUser: 1.2, processKernel: 0.4, kernel: 1.2, total: 4}, 0.6},
		"another program's system calls": {Usage{elapsed: 1, processUser: 0.2, kernel: 3.8, total: 4}, 0.1},
		"withheld time":                  {Usage{elapsed: 1, processUser: 0.8, processKernel: 0.2, kernel: 0.2, total: 4}, 0.25},
	} {
		require.InDelta(t, test.expectedShare, test.usage.ComputeOwnShare(4), 0.001, name)
	}
}

func TestUsageCoversThisProcess(t *testing.T) {
	var meter ProcessorMeter
	usage, err := meter.MeasureUsage()
	require.NoError(t, err)
	require.Positive(t, usage.processUser+usage.processKernel)
	require.Less(t, usage.idle, usage.total)
}
