// Package weight computes the share of public traffic that a node asks load balancers for.
//
// The weight is the idle share of the node's processors. Public traffic lowers that share, so the weights
// settle in proportion to what each node's other work leaves, without any accounting of that work.
// On the commit path the weight falls faster, because a busy processor there delays every receipt.
// A node that is much slower than its peers has the least weight.
// See journal/traffic-weights.md.
package weight

import (
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/hostmetrics"
)

// The range of a weight. Min is not 0, so that a cluster whose nodes are all busy still gets traffic.
const (
	Min = 1
	Max = 100
)

const (
	// minSampleInterval spans enough of the kernel's 10 ms ticks, and bounds the cost of frequent calls.
	minSampleInterval = 400 * time.Millisecond
	// timeConstant smooths the idle share. It must be several times the delay with which a load
	// balancer applies a weight, or the weights of busy nodes oscillate.
	timeConstant = 4 * time.Second
	// The exponent of the idle share on the commit path is at least minExponent. With 2, three busy members have weights of
	// 1 to 3, which are too coarse. It rises by 1 for each nodesPerExponent submit nodes, since more can take the traffic.
	minExponent, nodesPerExponent = 1.5, 5
	// A node that has started or was late is idle only because it has no traffic, and clients have no connections to it.
	// Its weight is therefore at most initialLimit, plus limitIncrease for each second since.
	initialLimit, limitIncrease = 10, 3
)

// Node describes the node of a Meter. The functions must not block.
type Node struct {
	IsOnCommitPath, IsLate func() bool
	// CountSubmitNodes covers the whole cluster.
	CountSubmitNodes func() int
}

// Meter is safe for concurrent use. It takes samples only when it is called.
type Meter struct {
	// measureIdleShare covers the time since its previous call.
	measureIdleShare func() (float64, error)
	node             Node
	weight           atomic.Int64

	mutex      sync.Mutex
	sampleTime time.Time
	idleShare  float64
	// limitTime is the start, or the last sample at which the node was late.
	limitTime time.Time
}

// NewMeter returns a Meter for a process that may use processorCount processors at once.
func NewMeter(processorCount int, node Node) *Meter {
	var processors hostmetrics.ProcessorMeter
	_, _ = processors.MeasureUsage() // This call only starts the first interval. Later ones report errors.
	return newMeter(func() (float64, error) {
		usage, err := processors.MeasureUsage()
		return usage.ComputeIdleShare(processorCount), err
	}, node)
}

func newMeter(measureIdleShare func() (float64, error), node Node) *Meter {
	meter := &Meter{measureIdleShare: measureIdleShare, node: node, sampleTime: time.Now(), idleShare: 1, limitTime: time.Now()}
	meter.weight.Store(initialLimit)
	return meter
}

// GetWeight returns a value from Min to Max. It never waits for another caller's sample.
func (m *Meter) GetWeight() int {
	if m.mutex.TryLock() {
		defer m.mutex.Unlock()
		m.updateWeight()
	}
	if m.node.IsLate() {
		return Min
	}
	return max(Min, int(m.weight.Load()))
}

func (m *Meter) updateWeight() {
	elapsed := time.Since(m.sampleTime)
	if elapsed < minSampleInterval {
		return
	}
	m.sampleTime = m.sampleTime.Add(elapsed)
	sample, err := m.measureIdleShare()
	if err != nil {
		slog.Debug("the weight keeps its value, because the processors' idle time is unreadable", "error", err)
		return
	}
	m.idleShare = sample + (m.idleShare-sample)*math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
	share := m.idleShare
	if m.node.IsOnCommitPath() {
		share = math.Pow(share, max(minExponent, float64(m.node.CountSubmitNodes())/nodesPerExponent))
	}
	if m.node.IsLate() {
		m.limitTime = m.sampleTime
	}
	limit := initialLimit + limitIncrease*m.sampleTime.Sub(m.limitTime).Seconds()
	m.weight.Store(int64(math.Round(min(share*Max, limit))))
}
