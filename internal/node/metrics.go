package node

import (
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/base/hostmetrics"
	"navarretrust.example/tilelog/internal/base/shardmetrics"
	"navarretrust.example/tilelog/internal/base/version"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

func (n *node) registerMetrics() {
	n.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), hostmetrics.Collector{PID: os.Getpid()})
	addGauge := func(name, help string, labels prometheus.Labels, read func() float64) {
		promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, read)
	}
	addGauge("tilelog_build_info", "Always 1.", prometheus.Labels{"node": string(n.config.Name), "version": version.Get()}, func() float64 { return 1 })
	addGauge("tilelog_clock_timestamp_seconds", "This node's wall clock.", nil, func() float64 { return float64(n.options.Now().UnixMilli()) / 1000 })
	bootTime := float64(n.options.Now().Unix())
	addGauge("tilelog_node_boot_timestamp_seconds", "Start of this boot. A restart after a disk fault keeps the process.", nil, func() float64 { return bootTime })
	addGauge("tilelog_node_ready", "1 if this node is ready.", nil, func() float64 {
		return n.countNodes(func(member topology.Node) bool {
			return member.Name == n.config.Name && member.State == topology.StateReady
		})
	})
	addGauge("tilelog_node_serving", "1 if this node is serving or ready.", nil, func() float64 {
		return n.countNodes(func(member topology.Node) bool { return member.Name == n.config.Name && member.State.IsServing() })
	})
	const recoveredHelp = "1 if this node has accepted a head of the shard since its start. As a member, it then counts in majorities."
	listShards := func() []ct.ShardName { return n.getFile().ShardNames() }
	shardmetrics.RegisterGauge(n.metrics, "tilelog_shard_member_recovered", recoveredHelp, listShards, func(name ct.ShardName) (ct.ShardName, float64) {
		c := n.components.Load()
		return name, convertFlag(c != nil && c.replicas != nil && n.queryOwnReplica(c, name).Recovered)
	})
	addGauge("tilelog_config_reload_failing", "1 while this node's file is invalid, or has changes that need a restart.", nil, func() float64 {
		status := n.reloadStatus.Load()
		return convertFlag(status != nil && status.problem != "")
	})
	for _, state := range []topology.State{topology.StateReady, topology.StateServing, topology.StateRecovering, topology.StateDown} {
		addGauge("tilelog_cluster_nodes", "Nodes in the membership table.", prometheus.Labels{"state": string(state)}, func() float64 {
			return n.countNodes(func(member topology.Node) bool { return member.State == state })
		})
	}
	addGauge("tilelog_node_certificate_expiry_timestamp_seconds", "NotAfter of this node's cluster certificate.", nil, func() float64 {
		return float64(n.credentials.Certificate().NotAfter.Unix())
	})
	addGauge("tilelog_disk_free_bytes", "Free space of the data directory, or 0 if it cannot be read.", nil, func() float64 {
		usage, _ := n.options.FS.GetDiskUsage(n.config.DataDirectory)
		return float64(usage.AvailBytes)
	})
}

func (n *node) countNodes(matches func(topology.Node) bool) (count float64) {
	if c := n.components.Load(); c != nil {
		for _, member := range c.registry.Nodes() {
			if matches(member) {
				count++
			}
		}
	}
	return count
}
