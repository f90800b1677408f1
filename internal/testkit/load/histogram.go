package load

import (
	"math"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
)

// histogram estimates quantiles within 1%. The zero value is empty.
type histogram struct {
	sketch  *ddsketch.DDSketch
	maximum float64
}

func newSketch() *ddsketch.DDSketch {
	sketch, _ := ddsketch.LogUnboundedDenseDDSketch(0.01) // fails only for an accuracy outside (0, 1)
	return sketch
}

func (h *histogram) addDuration(duration time.Duration) {
	if h.sketch == nil {
		h.sketch = newSketch()
	}
	microseconds := float64(duration.Microseconds())
	_ = h.sketch.Add(microseconds) // every int64 is in range
	h.maximum = max(h.maximum, microseconds)
}

func (h *histogram) getLatency() Latency {
	if h.sketch == nil {
		return Latency{}
	}
	getQuantile := func(quantile float64) float64 {
		microseconds, _ := h.sketch.GetValueAtQuantile(quantile) // the sketch is not empty
		return math.Round(min(microseconds, h.maximum)) / 1000
	}
	return Latency{P50: getQuantile(0.5), P90: getQuantile(0.9), P99: getQuantile(0.99), P999: getQuantile(0.999), Max: h.maximum / 1000}
}
