package submit

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	phaseBounds = [...]time.Duration{
		100 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond,
		25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second,
	}
	phaseDescription = prometheus.NewDesc("tilelog_receipt_phase_seconds",
		"Time of a receipt in each phase. Every receipt counts in every phase, so the means add up to that of tilelog_receipt_duration_seconds.",
		[]string{"phase"}, nil)
)

// phaseHistograms records all phases of a receipt under one lock. A prometheus.Histogram
// for each would cost four atomic writes to shared cache lines per phase.
type phaseHistograms struct {
	mutex  sync.Mutex
	values phaseValues
}

type phaseValues struct {
	receiptCount uint64
	seconds      [phaseCount]float64
	// exceedingCounts[i][p] counts the receipts whose phase p lasted longer than phaseBounds[i].
	exceedingCounts [len(phaseBounds)][phaseCount]uint64
}

func (h *phaseHistograms) observePhases(clock *phaseClock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.values.receiptCount++
	for current, duration := range clock.durations {
		h.values.seconds[current] += duration.Seconds()
		for i := 0; i < len(phaseBounds) && duration > phaseBounds[i]; i++ {
			h.values.exceedingCounts[i][current]++
		}
	}
}

// Describe implements prometheus.Collector.
func (*phaseHistograms) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- phaseDescription
}

// Collect implements prometheus.Collector.
func (h *phaseHistograms) Collect(metrics chan<- prometheus.Metric) {
	h.mutex.Lock()
	values := h.values
	h.mutex.Unlock()
	for current, name := range phaseNames {
		buckets := map[float64]uint64{}
		for i, bound := range phaseBounds {
			buckets[bound.Seconds()] = values.receiptCount - values.exceedingCounts[i][current]
		}
		metrics <- prometheus.MustNewConstHistogram(phaseDescription, values.receiptCount, values.seconds[current], buckets, name)
	}
}
