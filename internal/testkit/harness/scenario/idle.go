package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// IdleOptions configures MeasureIdleCost.
type IdleOptions struct {
	// WarmUp precedes the measurement, which lasts for Duration.
	WarmUp, Duration time.Duration
	Output           io.Writer
}

// processUsage is what the kernel reports about one process.
type processUsage struct {
	// cpuSeconds and readBytes are cumulative. An idle node reads only from sockets.
	cpuSeconds, readBytes float64
	// anonymousBytes is residentBytes without the executable, which processes share.
	residentBytes, anonymousBytes, socketCount float64
}

func readProcessUsage(pid int) (processUsage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processUsage{}, err
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	transfers, transfersErr := process.IO()
	targets, targetsErr := process.FileDescriptorTargets()
	sockets := slices.DeleteFunc(targets, func(target string) bool { return !strings.HasPrefix(target, "socket:") })
	return processUsage{
		cpuSeconds: stat.CPUTime(), readBytes: float64(transfers.RChar),
		residentBytes: float64(status.VmRSS), anonymousBytes: float64(status.RssAnon), socketCount: float64(len(sockets)),
	}, errors.Join(statErr, statusErr, transfersErr, targetsErr)
}

// MeasureIdleCost prints the resources that the nodes of an idle cluster use, as CSV
// with one row for each group of nodes (lock members, others) and quantity.
func MeasureIdleCost(ctx context.Context, cluster *harness.Cluster, options IdleOptions) error {
	var samples [2][]processUsage
	for i, delay := range []time.Duration{options.WarmUp, options.Duration} {
		if !wait.Sleep(ctx, delay) {
			return ctx.Err()
		}
		for _, node := range cluster.Nodes {
			usage, err := readProcessUsage(node.Process().PID())
			if err != nil {
				return fmt.Errorf("read the resource usage of %s: %w", node, err)
			}
			samples[i] = append(samples[i], usage)
		}
	}
	valuesByRow := map[string][]float64{}
	for i, node := range cluster.Nodes {
		configuration, err := config.Load(cluster.GetBundles().ConfigFile(topology.NodeName(node.Name)))
		if err != nil {
			return err
		}
		group := "other,"
		if configuration.HasRole(topology.RoleLock) {
			group = "lock,"
		}
		first, last := samples[0][i], samples[1][i]
		for quantity, value := range map[string]float64{
			"cpu_percent":       100 * (last.cpuSeconds - first.cpuSeconds) / options.Duration.Seconds(),
			"received_kb_per_s": (last.readBytes - first.readBytes) / 1e3 / options.Duration.Seconds(),
			"resident_mb":       last.residentBytes / 1e6,
			"anonymous_mb":      last.anonymousBytes / 1e6,
			"sockets":           last.socketCount,
		} {
			valuesByRow[group+quantity] = append(valuesByRow[group+quantity], value)
		}
	}
	var rows []string
	for row, values := range valuesByRow {
		slices.Sort(values)
		rows = append(rows, fmt.Sprintf("%d,%s,%.2f,%.2f\n", len(cluster.Nodes), row, values[len(values)/2], values[len(values)-1]))
	}
	slices.Sort(rows)
	_, err := fmt.Fprint(options.Output, "nodes,group,quantity,median,maximum\n", strings.Join(rows, ""))
	return err
}
