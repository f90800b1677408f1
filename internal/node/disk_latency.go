package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const (
	latencyProbeFile   = "latency-probe"
	diskSampleInterval = 500 * time.Millisecond
	diskSampleCount    = 3
)

// diskLatencyMeter measures small durable writes, and only while its result is used.
type diskLatencyMeter struct {
	syncDisk func() error

	latency atomic.Int64
	// The goroutine that sets isMeasuring owns samples.
	isMeasuring atomic.Bool
	samples     [diskSampleCount]time.Duration
}

// getLatency returns the least of the last diskSampleCount samples, which excludes
// a single stall and most queueing. It does not block.
func (m *diskLatencyMeter) getLatency() time.Duration {
	if !m.isMeasuring.Load() && m.isMeasuring.CompareAndSwap(false, true) {
		go m.measureSample()
	}
	return time.Duration(m.latency.Load())
}

func (m *diskLatencyMeter) measureSample() {
	startTime := time.Now()
	_ = m.syncDisk() // The disk's users report its faults.
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = time.Since(startTime)
	m.latency.Store(int64(slices.Min(m.samples[:])))
	time.AfterFunc(time.Until(startTime.Add(diskSampleInterval)), func() { m.isMeasuring.Store(false) })
}

func (n *node) syncLatencyProbe() error {
	file, err := n.options.FS.OpenReadWrite(n.joinDataPath(latencyProbeFile))
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.SyncData(), file.Close())
}
