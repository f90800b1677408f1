package load

import (
	"fmt"
	"math"

	"github.com/DataDog/sketches-go/ddsketch"
)

// EncodedSecond is a Second that can be added to those of other clients. It takes a few hundred bytes.
type EncodedSecond struct {
	Second
	// Latencies is an encoded sketch, which replaces Second.Latency.
	Latencies []byte `json:"latencies,omitempty"`
}

// EncodeSeries returns count seconds from firstSecond on. The summary must come from Run.
func (summary Summary) EncodeSeries(firstSecond, count int) []EncodedSecond {
	encoded := make([]EncodedSecond, count)
	for i := firstSecond; i < min(firstSecond+count, len(summary.Series)); i++ {
		second := &encoded[i-firstSecond]
		second.Second = summary.Series[i]
		second.Latency = Latency{}
		if sketch := summary.secondLatencies[i].sketch; sketch != nil {
			sketch.Encode(&second.Latencies, true)
		}
	}
	return encoded
}

// Interval is the sum of any seconds of any clients. The zero value is empty.
type Interval struct {
	Second
	sketch *ddsketch.DDSketch
}

// AddSecond fails if second.Latencies is damaged.
func (interval *Interval) AddSecond(second EncodedSecond) error {
	other := Interval{Second: second.Second, sketch: newSketch()}
	if err := other.sketch.DecodeAndMergeWith(second.Latencies); err != nil {
		return fmt.Errorf("decode latencies: %w", err)
	}
	interval.AddInterval(other)
	return nil
}

// AddInterval leaves other unchanged.
func (interval *Interval) AddInterval(other Interval) {
	interval.Scheduled += other.Scheduled
	interval.Lost += other.Lost
	interval.Receipts += other.Receipts
	interval.Refusals += other.Refusals
	interval.Timeouts += other.Timeouts
	interval.ConnectionErrors += other.ConnectionErrors
	interval.Connections += other.Connections
	if interval.sketch == nil {
		interval.sketch = newSketch()
	}
	if other.sketch != nil {
		_ = interval.sketch.MergeWith(other.sketch) // fails only for different accuracies
	}
}

// GetLostShare returns the fraction of the submissions without a receipt within ReceiptDeadline.
func (interval Interval) GetLostShare() float64 {
	return float64(interval.Lost) / float64(max(interval.Scheduled, 1))
}

// GetReceiptQuantile returns milliseconds among the submissions with a receipt, or NaN if there are none.
func (interval Interval) GetReceiptQuantile(quantile float64) float64 {
	if interval.sketch == nil || interval.sketch.IsEmpty() {
		return math.NaN()
	}
	microseconds, _ := interval.sketch.GetValueAtQuantile(quantile) // the sketch is not empty
	return microseconds / 1000
}

// GetQuantile is GetReceiptQuantile among all submissions. One without a receipt has an infinite latency.
func (interval Interval) GetQuantile(quantile float64) float64 {
	if interval.Scheduled == 0 {
		return math.NaN()
	}
	rank := quantile * float64(interval.Scheduled)
	if rank > interval.sketch.GetCount() {
		return math.Inf(1)
	}
	return interval.GetReceiptQuantile(rank / interval.sketch.GetCount())
}
