// Package shardmetrics exports metrics whose series appear and disappear with their shards.
package shardmetrics

import "github.com/prometheus/client_golang/prometheus"

// RegisterGauge exports one value, with the label "shard", for each element of listShards. registerer may be nil.
func RegisterGauge[Shard any, Name ~string](registerer prometheus.Registerer, name, help string, listShards func() []Shard, read func(Shard) (Name, float64)) {
	if registerer == nil {
		return
	}
	description := prometheus.NewDesc(name, help, []string{"shard"}, nil)
	registerer.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, shard := range listShards() {
			shardName, value := read(shard)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, string(shardName))
		}
	}))
}
