package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	metricspb "github.com/prometheus/client_model/go"

	"navarretrust.example/tilelog/internal/format/ct"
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
	status := n.readStatus(context.Background())
	setGauge("tilelog_lock_leader", "1 if this node's embedded etcd member is the leader.", nil, convertFlag(status.LockLeader))
	ownShards := map[ct.ShardName]bool{}
	for i, shard := range status.Shards {
		labels := prometheus.Labels{"shard": string(shard.Name)}
		setGauge("tilelog_shard_available", "1 if a majority of the write set returns the checkpoint to this node.", labels, convertFlag(shard.Error == ""))
		if shard.Error != "" {
			continue
		}
		if shard.Sequencer == status.Name {
			ownShards[shard.Name] = true
		}
		setGauge("tilelog_shard_sequencer", "1 if this node is the shard's sequencer.", labels, convertFlag(ownShards[shard.Name]))
		setGauge("tilelog_shard_frozen", "1 if the shard accepts no new entries.", labels, convertFlag(shard.Frozen))
		setGauge("tilelog_shard_tree_size", "Entries in the checkpoint.", labels, float64(shard.TreeSize))
		setGauge("tilelog_shard_checkpoint_age_seconds", "Age of the checkpoint by this node's clock.", labels,
			n.options.Now().Sub(shard.Timestamp.Time()).Seconds())
		setGauge("tilelog_shard_not_after_limit_timestamp_seconds", "End of the shard's range of expiry dates.", labels,
			float64(n.config.Shards[i].NotAfterLimit.Unix()))
	}
	if len(ownShards) == 0 {
		return registry.Gather()
	}
	for _, item := range append(n.computeWriteSetRedundancy(status), n.readStorageRedundancy(context.Background(), n.components.Load())...) {
		if ownShards[item.Shard] {
			labels := prometheus.Labels{"shard": string(item.Shard), "data": string(item.Data)}
			setGauge("tilelog_shard_copies", "Live copies of the least replicated data. Only the shard's sequencer exports it.", labels, float64(item.Copies))
			setGauge("tilelog_shard_expected_copies", "Value of tilelog_shard_copies in a healthy cluster.", labels, float64(item.ExpectedCopies))
		}
	}
	return registry.Gather()
}
