package node

import (
	"runtime"
	"time"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// openScheduler precedes the components that use the scheduler. They call it only once they run, when c.writeSets is set.
func (n *node) openScheduler(c *components) error {
	treeSizes := map[ct.ShardName]ct.TreeSize{}
	c.scheduler = scheduler.New(scheduler.Options{
		MeasureProcessorDelay: scheduler.NewProcessorMeter(),
		ProcessorCount:        runtime.GOMAXPROCS(0),
		GetRoundTrip:          c.pool.GetDistance,
		CountNewEntries: func() (entryCount uint64) {
			for _, log := range n.getFile().Logs {
				size, isKnown := c.writeSets.EstimateSize(log.Name)
				if !isKnown {
					continue
				}
				previousSize, wasKnown := treeSizes[log.Name]
				treeSizes[log.Name] = max(previousSize, size)
				if wasKnown {
					entryCount += uint64(treeSizes[log.Name] - previousSize)
				}
			}
			return entryCount
		},
		CountReadNodes: func() (nodeCount int) {
			for _, node := range c.registry.Nodes() {
				if node.HasRole(topology.RoleRead) && node.State != topology.StateDown {
					nodeCount++
				}
			}
			return nodeCount
		},
	})
	c.scheduler.RegisterMetrics(n.metrics)
	return nil
}

// newWALFileSystem reports the WAL's fsyncs to the scheduler and the monitor.
func (n *node) newWALFileSystem(c *components) vfs.FS {
	return wal.MeasureSyncs(n.options.FS, n.metrics, func(latency time.Duration) {
		c.scheduler.RecordSyncLatency(latency)
		c.monitor.RecordDelay(monitor.JournalWrite, latency)
	})
}
