package node

import (
	"context"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	metricspb "github.com/prometheus/client_model/go"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
)

func convertFlag(flag bool) float64 {
	if flag {
		return 1
	}
	return 0
}

// gatherShardMetrics queries other nodes, which no metric of node.metrics may do.
func (n *node) gatherShardMetrics() ([]*metricspb.MetricFamily, error) {
	registry := prometheus.NewRegistry()
	setGauge := func(name, help string, labels prometheus.Labels, value float64) {
		promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}).Set(value)
	}
	ctx, now, c := context.Background(), n.options.Now(), n.components.Load()
	file := n.getFile()
	status := n.readFileStatus(ctx, file)
	setGauge("tilelog_lock_leader", "1 if this node's embedded etcd member is the leader.", nil, convertFlag(status.LockLeader))
	ownShards, hasStalledShard := map[ct.ShardName]bool{}, false
	for i, shard := range status.Shards {
		labels := prometheus.Labels{"shard": string(shard.Name)}
		setGauge("tilelog_shard_available", "1 if a majority of the write set returns the checkpoint to this node.", labels, convertFlag(shard.Error == ""))
		setGauge("tilelog_shard_not_created", "1 if the shard awaits its creation or the cutover of its import.", labels, convertFlag(shard.NotCreated))
		hasStalledShard = hasStalledShard || !shard.NotCreated && (shard.Error != "" || diagnosis.IsStalled(shard.Timestamp.Time(), shard.MirrorMode, now))
		if shard.Error != "" {
			continue
		}
		if shard.Sequencer == status.Name {
			ownShards[shard.Name] = true
		}
		setGauge("tilelog_shard_sequencer", "1 if this node is the shard's sequencer.", labels, convertFlag(ownShards[shard.Name]))
		setGauge("tilelog_shard_frozen", "1 if the shard accepts no new entries.", labels, convertFlag(shard.Frozen))
		setGauge("tilelog_shard_suspended", "1 if an operator has suspended the shard's submissions.", labels, convertFlag(shard.Suspended))
		setGauge("tilelog_shard_synchronous", "1 if the shard's commits wait for the mirror.", labels, convertFlag(shard.MirrorMode.NeedsPut()))
		setGauge("tilelog_shard_tree_size", "Entries in the checkpoint.", labels, float64(shard.TreeSize))
		setGauge("tilelog_shard_checkpoint_age_seconds", "Age of the checkpoint by this node's clock.", labels,
			n.options.Now().Sub(shard.Timestamp.Time()).Seconds())
		setGauge("tilelog_shard_not_after_limit_timestamp_seconds", "End of the shard's range of expiry dates.", labels,
			float64(file.Shards[i].NotAfterLimit.Unix()))
	}
	if c == nil {
		return registry.Gather()
	}
	if age, hasCheck := n.getHealthCheckAge(); age > 0 {
		setGauge("tilelog_health_check_age_seconds", "Time since a trusted proxy checked this node's health, or else since the start of this boot.",
			prometheus.Labels{"checked": strconv.FormatBool(hasCheck)}, age.Seconds())
	}
	for _, zone := range topology.ListCriticalZones(status.Nodes, n.config.WriteSetSize) {
		setGauge("tilelog_zone_critical", "1 for each zone whose loss would stop the log.", prometheus.Labels{"critical_zone": zone.Name}, 1)
	}
	for name := range c.lockPorts.listUnreachable() {
		setGauge("tilelog_lock_port_unreachable", "1 for each voter to whose lock port this node cannot connect.", prometheus.Labels{"member": string(name)}, 1)
	}
	for _, shard := range n.describeShards(c) {
		setGauge("tilelog_shard_lacks_clock_agreement", "1 if this node sequences the shard although fewer than f+1 members' clocks agree.",
			prometheus.Labels{"shard": string(shard.Name)}, convertFlag(shard.LacksClockAgreement))
		setGauge("tilelog_shard_awaits_mirror", "1 if this node does not resume the shard, because the mirror's bucket fails.",
			prometheus.Labels{"shard": string(shard.Name)}, convertFlag(shard.TakeoverReason == verdict.ReasonMirrorUnavailable))
		setGauge("tilelog_shard_history_unverified", "1 if this node does not resume the shard, because the mirror cannot rule out a restore or a copy.",
			prometheus.Labels{"shard": string(shard.Name)}, convertFlag(shard.TakeoverReason == verdict.ReasonHistoryUnverified))
	}
	if hasStalledShard {
		cluster := file.newCluster(now, status, n.collectActivity(ctx, c), make([]diagnosis.Shard, len(status.Shards)))
		for _, shard := range cluster.Shards {
			for _, member := range cluster.ListAwaitedMembers(shard) {
				setGauge("tilelog_shard_awaited_member", "1 for each absent member without which the shard resumes only after `tilelog recover`.",
					prometheus.Labels{"shard": string(shard.Name), "member": string(member)}, 1)
			}
		}
	}
	if len(ownShards) == 0 {
		return registry.Gather()
	}
	for _, item := range n.listRedundancy(status, n.readStorageRedundancy(ctx, c, file)) {
		if ownShards[item.Shard] {
			labels := prometheus.Labels{"shard": string(item.Shard), "data": string(item.Data)}
			setGauge("tilelog_shard_copies", "Live copies of the least replicated data. Only the shard's sequencer exports it.", labels, float64(item.Copies))
			setGauge("tilelog_shard_expected_copies", "Value of tilelog_shard_copies in a healthy cluster.", labels, float64(item.ExpectedCopies))
		}
	}
	return registry.Gather()
}
