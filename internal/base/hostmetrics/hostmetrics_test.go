package hostmetrics

import (
	"os"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestModesCoverOnlyAllowedProcessors(t *testing.T) {
	processor := procfs.CPUStat{User: 1, Nice: 2, System: 4, IRQ: 8, SoftIRQ: 16, Iowait: 32, Steal: 64, Idle: 128}
	require.Equal(t, map[string]float64{"user": 6, "system": 56, "iowait": 64, "steal": 128, "idle": 256},
		sumModes(map[int64]procfs.CPUStat{0: processor, 1: processor, 2: processor}, []uint64{0, 2, 9}))
}

func TestUnreadableProcessIsNoError(t *testing.T) {
	for pid, isReadable := range map[int]bool{os.Getpid(): true, -1: false} {
		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(Collector{PID: pid})
		families, err := registry.Gather()
		require.NoError(t, err)
		require.Equal(t, isReadable, len(families) > 0, "PID %d", pid)
	}
}
