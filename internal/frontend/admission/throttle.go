package admission

import (
	"log/slog"
	"maps"
	"sync"
	"time"
)

// Shedding says whether a request was refused for lack of capacity.
type Shedding int

const (
	// NotShed includes refusals for any other cause.
	NotShed Shedding = iota
	// Served means that the request got a receipt.
	Served
	// ShedByPriority leaves the capacity to requests of a higher priority.
	ShedByPriority
	// ShedAtSaturation means that further requests are useless, whatever their priority.
	ShedAtSaturation
	// ShedInOutage means that the shard does not commit, or that other nodes did not answer in time.
	ShedInOutage
	// ArrivedLate means that the header or the body missed its deadline.
	ArrivedLate
)

const (
	throttleInterval = 50 * time.Millisecond
	// A peer is throttled if it wastes more attempts in an interval. A proxy's new connections
	// include its health checks, and the reads of all its clients.
	maxClientWaste, maxProxyWaste = 4, 50
	// A share doubles in 250 ms, which is about the delay until new connections cause refusals.
	passShareGrowth = 1.15
	minPassShare    = 1.0 / 256
	// New connections count as waste for saturationDuration after a refusal in a storm.
	saturationDuration = 500 * time.Millisecond
	// MaxThrottledPeers keeps the kernel's filter within the default of net.core.optmem_max.
	MaxThrottledPeers = 32
)

// Throttle turns the attempts of a retrying peer into a closed loop. Each attempt costs bandwidth
// and CPU before the node can refuse it, and only TCP can keep it from being sent. Dropped attempts time out,
// as do the peer's reads and health checks, so this is reserved for a storm: see stormDetector. A peer
// that is often refused then loses each refused connection, and most of its new ones are dropped.
// It keeps the connections that the node can serve. See journal/connection-throttle.md.
type Throttle struct {
	// SetPassShares replaces the share of each listed peer's connection attempts that the kernel accepts.
	SetPassShares func(map[Client]float64) error

	mutex sync.Mutex
	// wasteRatios has each peer's waste in this interval, relative to its limit. Both maps are nil
	// unless adjustShares is running.
	wasteRatios, passShares map[Client]float64
	// wasteTime is that of the last refusal in a storm.
	saturationTime, wasteTime time.Time
	storms                    stormDetector
}

// RecordResponse reports whether the caller must close the connection after the response, or delay an HTTP/2 response.
func (t *Throttle) RecordResponse(peer Client, isProxy bool, shedding Shedding) bool {
	if shedding == NotShed {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.storms.advancePeriod(now)
	if shedding == Served {
		t.storms.period.receiptCount++
		return false
	}
	if shedding == ArrivedLate {
		if !isProxy { // Any one of a proxy's clients can send late requests.
			t.storms.recordLateRequest(peer)
		}
		return false
	}
	fillsLink := shedding != ShedByPriority && t.storms.recordRefusal(now, peer)
	if shedding == ShedAtSaturation {
		t.saturationTime = now
	}
	isSaturated := shedding == ShedAtSaturation || shedding == ShedByPriority && now.Sub(t.saturationTime) <= throttleInterval
	_, isThrottled := t.passShares[peer]
	period := &t.storms.period
	if isSaturated || shedding == ShedInOutage {
		period.refusalCount++
	}
	period.isSaturated = period.isSaturated || isSaturated
	// An outage within a storm is probably its effect, but does not prolong the trigger.
	if !fillsLink && (!isSaturated && shedding != ShedInOutage || !t.storms.processorStorm.isActive(now)) {
		return false
	}
	period.hasThrottledRefusal = period.hasThrottledRefusal || isThrottled && isSaturated
	t.wasteTime = now
	t.recordWaste(peer, isProxy)
	return isThrottled
}

// RecordConnection follows the acceptance of a connection. queueLength connections still wait to be accepted.
func (t *Throttle) RecordConnection(peer Client, isProxy bool, queueLength int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.storms.advancePeriod(now)
	_, isThrottled := t.passShares[peer]
	isQueued := queueLength > shortAcceptQueue && t.storms.connectionStorm.isActive(now)
	if queueLength > longAcceptQueue || isQueued && isThrottled {
		t.storms.period.hasLongAcceptQueue = true
	}
	if isThrottled && now.Sub(t.wasteTime) < saturationDuration || isQueued {
		t.recordWaste(peer, isProxy)
	}
}

func (t *Throttle) recordWaste(peer Client, isProxy bool) {
	if t.passShares == nil {
		t.wasteRatios, t.passShares = map[Client]float64{}, map[Client]float64{}
		go t.adjustShares()
	}
	if isProxy {
		t.wasteRatios[peer] += 1.0 / maxProxyWaste
	} else {
		t.wasteRatios[peer] += 1.0 / maxClientWaste
	}
}

func (t *Throttle) adjustShares() {
	for isActive := true; isActive; isActive = t.finishInterval() {
		time.Sleep(throttleInterval)
	}
}

func (t *Throttle) finishInterval() (isActive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for peer, ratio := range t.wasteRatios {
		if _, isThrottled := t.passShares[peer]; !isThrottled && ratio > 1 && len(t.passShares) < MaxThrottledPeers {
			t.passShares[peer] = 1
		}
	}
	for peer, share := range t.passShares {
		t.passShares[peer] = max(minPassShare, share*min(passShareGrowth, 1/t.wasteRatios[peer]))
	}
	maps.DeleteFunc(t.passShares, func(_ Client, share float64) bool { return share >= 1 })
	clear(t.wasteRatios)
	if err := t.SetPassShares(t.passShares); err != nil {
		slog.Debug("throttling connection attempts failed", "error", err)
		clear(t.passShares)
	}
	if len(t.passShares) == 0 {
		t.wasteRatios, t.passShares = nil, nil
	}
	return t.passShares != nil
}
