package submit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

type metrics struct {
	precertificateLatency, certificateLatency, duplicateLatency prometheus.Observer
	phases                                                      *phaseHistograms
}

func newMetrics(registerer prometheus.Registerer, memory *admission.Memory, jobs *pipeline) metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_submit_in_flight_bytes", Help: "Memory reserved by submissions in flight.",
	}, func() float64 { return float64(memory.GetUsedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_submit_queue_length", Help: "Submissions waiting for their batch, a processor or a credit.",
	}, func() float64 { return float64(jobs.countWaitingJobs()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_submit_in_flight_limit", Help: "Lowest limit on a shard's forwarded entries; infinite unless the commit path has a backlog.",
	}, jobs.getInFlightLimit)
	latency := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tilelog_receipt_duration_seconds",
		Help:    "Time from a submission's header to its receipt.",
		Buckets: []float64{.001, .0025, .005, .0075, .01, .015, .02, .03, .05, .1, .25, .5, .75, 1, 1.5, 2},
	}, []string{"kind"})
	phases := new(phaseHistograms)
	if registerer != nil {
		registerer.MustRegister(phases)
	}
	return metrics{
		precertificateLatency: latency.WithLabelValues("precertificate"),
		certificateLatency:    latency.WithLabelValues("certificate"),
		duplicateLatency:      latency.WithLabelValues("duplicate"),
		phases:                phases,
	}
}

func (m *metrics) observeReceipt(served *submission) {
	latency := m.certificateLatency
	if served.receipt.isDuplicate {
		latency = m.duplicateLatency
	} else if served.isPrecertificate {
		latency = m.precertificateLatency
	}
	latency.Observe(served.clock.total.Seconds())
	m.phases.observePhases(&served.clock)
}
