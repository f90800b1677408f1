package public

import (
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	throttleInterval = 250 * time.Millisecond
	// An interval is lossy for an address if it has minFailureCount failed attempts, and minLossPercent of them lost packets.
	minFailureCount, minLossPercent = 10, 3
	// An address is throttled after triggerIntervalCount more lossy intervals than others, which outlasts the loss of a
	// burst. That ends throttleDuration after the last one, which outlasts the retransmission timeouts and a takeover.
	triggerIntervalCount, throttleDuration = 6, 10 * time.Second
	// A throttled address gets maxAttemptCount new connections and failures in an interval. Served connections stay open.
	maxAttemptCount = 20
	// A share grows by at most maxShareGrowth in an interval, which is about the delay until it causes refusals.
	minPassShare, maxShareGrowth = 1.0 / 256, 2
	// maxTrackedPeers bounds the memory of the throttle.
	maxTrackedPeers = 4096
)

// throttle protects a link that failing submissions fill. Their bodies cross it before the node can refuse them, so a 503 does
// not help, and only TCP can keep them from being sent. The evidence is packet loss on the failing connections themselves: an
// overload or an outage alone has none, and no client can forge another's. See journal/connections.md.
type throttle struct {
	setPassShares func(dropCause, passShares)

	mutex sync.Mutex
	// peers is nil unless adjustShares is running.
	peers map[admission.Client]*lossyPeer
}

type lossyPeer struct {
	lossyIntervalCount int
	// passShare is below 1 only before endTime.
	passShare float64
	endTime   time.Time
	// These count the current interval.
	connectionCount, failureCount, lossCount int
}

// recordFailure reports whether the caller must close the connection after its response, or delay an HTTP/2 response.
func (t *throttle) recordFailure(client admission.Client, hasLostPackets bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[client]
	if peer == nil {
		if !hasLostPackets || len(t.peers) >= maxTrackedPeers {
			return false
		}
		if t.peers == nil {
			t.peers = map[admission.Client]*lossyPeer{}
			go t.adjustShares()
		}
		peer = &lossyPeer{passShare: 1}
		t.peers[client] = peer
	}
	peer.failureCount++
	if hasLostPackets {
		peer.lossCount++
	}
	return peer.passShare < 1
}

func (t *throttle) recordConnection(client admission.Client) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[client]; peer != nil {
		peer.connectionCount++
	}
}

func (t *throttle) adjustShares() {
	for isActive := true; isActive; isActive = t.finishInterval() {
		time.Sleep(throttleInterval)
	}
}

func (t *throttle) finishInterval() (isActive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shares, now := passShares{}, time.Now()
	for client, peer := range t.peers {
		if peer.finishInterval(now); peer.passShare < 1 {
			shares[client] = peer.passShare
		} else if peer.lossyIntervalCount == 0 && now.After(peer.endTime) {
			delete(t.peers, client)
		}
	}
	t.setPassShares(fullLink, shares)
	if len(t.peers) == 0 {
		t.peers = nil
	}
	return t.peers != nil
}

func (p *lossyPeer) finishInterval(now time.Time) {
	if p.failureCount >= minFailureCount && 100*p.lossCount >= minLossPercent*p.failureCount {
		p.lossyIntervalCount = min(p.lossyIntervalCount+1, triggerIntervalCount)
	} else {
		p.lossyIntervalCount = max(p.lossyIntervalCount-1, 0)
	}
	if p.lossyIntervalCount == triggerIntervalCount {
		p.endTime = now.Add(throttleDuration)
	}
	if now.Before(p.endTime) {
		factor := min(maxShareGrowth, maxAttemptCount/float64(p.connectionCount+p.failureCount))
		p.passShare = min(max(p.passShare*factor, minPassShare), 1)
	} else {
		p.passShare = 1
	}
	p.connectionCount, p.failureCount, p.lossCount = 0, 0, 0
}
