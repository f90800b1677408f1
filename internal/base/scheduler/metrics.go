package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the scheduler's state.
func (s *Scheduler) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	readLocked := func(read func() float64) func() float64 {
		return func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return read()
		}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_scheduler_speed", Help: "Permitted rate of reads and background work, as a multiple of their floors.",
	}, readLocked(func() float64 { return s.speed }))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_scheduler_queue_delay_seconds", Help: "Queueing delay of receipts when the speed was last set.",
	}, readLocked(func() float64 { return s.delay.Seconds() }))
	for class := range classCount {
		labels := prometheus.Labels{"class": class.String()}
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "tilelog_scheduler_entries_total", Help: "Entries of reads and background work.", ConstLabels: labels,
		}, readLocked(func() float64 { return s.queues[class].grantedEntries }))
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "tilelog_scheduler_wait_seconds_total", Help: "Time that reads and background work waited for the scheduler.", ConstLabels: labels,
		}, readLocked(func() float64 { return s.queues[class].waitDuration.Seconds() }))
	}
}
