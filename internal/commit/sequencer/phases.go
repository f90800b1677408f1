package sequencer

import (
	"sort"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// phaseNames are consecutive, and together cover an entry's time at the sequencer.
var phaseNames = [...]string{"parse", "mutex", "queue", "sequence", "append", "mirror", "swap", "publish", "respond"}

var (
	phaseBuckets     = prometheus.ExponentialBuckets(0.000125, 2, 16)
	phaseDescription = prometheus.NewDesc("tilelog_commit_phase_seconds",
		"Time of an entry in each consecutive phase at the sequencer. The means add up to its whole time there.", []string{"phase"}, nil)
)

// phaseHistograms counts each request once per entry, which a prometheus.Histogram could only do in a loop.
type phaseHistograms struct {
	mutex      sync.Mutex
	entryCount uint64
	phases     [len(phaseNames)]struct {
		seconds float64
		// bucketCounts are not cumulative, and end with the one above all phaseBuckets.
		bucketCounts [17]uint64
	}
}

// observeCalls counts the calls that a batch has answered, whose responses have just been sent.
func (h *phaseHistograms) observeCalls(calls []*submitCall) {
	if len(calls) == 0 {
		return
	}
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, call := range calls {
		batch := call.answer.Times
		if batch.Committed.IsZero() {
			continue
		}
		boundaries := [len(phaseNames) + 1]time.Time{
			call.receiveTime, call.parseTime, call.queueTime, batch.Dequeued, batch.Sequenced, batch.Durable, batch.Mirrored, batch.Committed, call.endTime, now,
		}
		h.entryCount += uint64(call.entryCount)
		for i := range h.phases {
			seconds := boundaries[i+1].Sub(boundaries[i]).Seconds()
			h.phases[i].seconds += seconds * float64(call.entryCount)
			h.phases[i].bucketCounts[sort.SearchFloat64s(phaseBuckets, seconds)] += uint64(call.entryCount)
		}
	}
}

// Describe implements prometheus.Collector.
func (h *phaseHistograms) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- phaseDescription
}

// Collect implements prometheus.Collector.
func (h *phaseHistograms) Collect(output chan<- prometheus.Metric) {
	h.mutex.Lock()
	entryCount, phases := h.entryCount, h.phases
	h.mutex.Unlock()
	for i, phase := range phases {
		buckets, count := map[float64]uint64{}, uint64(0)
		for bucket, bound := range phaseBuckets {
			count += phase.bucketCounts[bucket]
			buckets[bound] = count
		}
		output <- prometheus.MustNewConstHistogram(phaseDescription, entryCount, phase.seconds, buckets, phaseNames[i])
	}
}
