package sequencer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

type metrics struct {
	takeovers    *prometheus.CounterVec
	swapDuration prometheus.Histogram
	swapErrors   prometheus.Counter
	phases       *phaseHistograms
}

func newMetrics(options Options) metrics {
	factory := promauto.With(options.Registerer)
	m := metrics{
		takeovers: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tilelog_takeovers_total", Help: "Takeovers that this node completed.",
		}, []string{"shard", "cause"}),
		swapDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tilelog_lock_swap_duration_seconds", Help: "Duration of a compare-and-swap of a lock record.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13),
		}),
		swapErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: "tilelog_lock_swap_errors_total", Help: "Compare-and-swaps that the lock did not answer.",
		}),
		phases: &phaseHistograms{},
	}
	if options.Registerer != nil {
		options.Registerer.MustRegister(m.phases)
	}
	for _, signer := range options.Signers {
		m.addShard(signer.Name)
	}
	return m
}

// addShard exports zeros, because a counter that first appears with the value 1 shows no increase.
func (m metrics) addShard(shard ct.ShardName) {
	for _, cause := range []machine.Cause{machine.CauseMissingHeartbeat, machine.CauseHandover, machine.CauseNewMemberBoot} {
		m.takeovers.WithLabelValues(string(shard), string(cause))
	}
}

func (m metrics) countTakeover(shard ct.ShardName, cause machine.Cause) {
	m.takeovers.WithLabelValues(string(shard), string(cause)).Inc()
}

func (m metrics) observeSwap(startTime time.Time, err error) {
	m.swapDuration.Observe(time.Since(startTime).Seconds())
	if err != nil {
		m.swapErrors.Inc()
	}
}
