package dedup

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/base/shardmetrics"
	"navarretrust.example/tilelog/internal/format/ct"
)

type metrics struct {
	lookupSeconds                                                       prometheus.Histogram
	extraAttempts, falseHits, discardedStores, builtKeys, scrubbedBytes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		lookupSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tilelog_dedup_lookup_seconds", Help: "Duration of the lookup of one batch of keys.",
			Buckets: prometheus.ExponentialBuckets(16e-6, 4, 9),
		}),
		extraAttempts:   newCounter("tilelog_dedup_extra_attempts_total", "Lookups sent to another replica because one was slow, behind or failed."),
		falseHits:       newCounter("tilelog_dedup_false_hits_total", "Hits that failed verification."),
		discardedStores: newCounter("tilelog_dedup_discarded_stores_total", "Corrupt stores that were deleted."),
		builtKeys:       newCounter("tilelog_dedup_built_keys_total", "Keys indexed from sealed segments."),
		scrubbedBytes:   newCounter("tilelog_dedup_scrubbed_bytes_total", "Bytes of index files that the background scrub has verified."),
	}
}

func (x *Index) registerReplicaMetrics() {
	newGauge := func(name, help string, read func(*replica, replicaState) float64) {
		shardmetrics.RegisterGauge(x.options.Registerer, name, help, x.replicas.List, func(r *replica) (ct.ShardName, float64) {
			state, _ := r.getState()
			return r.log.Name, read(r, state)
		})
	}
	newGauge("tilelog_dedup_held_partitions", "Partitions that this node holds or is building.", func(_ *replica, state replicaState) float64 {
		return float64(state.held.Len())
	})
	newGauge("tilelog_dedup_lag_entries", "Distance from this node's lowest watermark to the tree size.", func(r *replica, state replicaState) float64 {
		size := r.getKnownSize()
		return float64(size - min(size, r.getWatermarks().Min(state.assigned)))
	})
}
