package public

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	throttleInterval = 250 * time.Millisecond
	// An address fills a link in an interval in which it has minLinkRefusals refusals, and minLossPercent of them lost packets.
	minLinkRefusals, minLossPercent = 10, 10
	// An allowance halves in each such interval, and grows in the others. From maxAllowance
	// it takes over a second to fall below 1, which outlasts the packet loss of a burst.
	minAllowance, maxAllowance, allowanceGrowth = 1.0 / 256, 32, 1.15
	// maxThrottledPeers keeps the kernel's filter within the default of net.core.optmem_max.
	maxThrottledPeers = 32
	// maxTrackedPeers bounds the memory of the throttle.
	maxTrackedPeers = 4096
)

// throttle protects a link that refused submissions fill. Their bodies cross it before the node can refuse them, so a 503 does
// not help, and only TCP can keep them from being sent. The evidence is packet loss on the refused connections themselves: an
// overload or an outage alone has none, and no client can forge another's. See journal/connections.md.
type throttle struct {
	// setPassShares replaces the share of each listed peer's connection attempts that the kernel accepts.
	setPassShares func(map[admission.Client]float64) error

	mutex sync.Mutex
	// peers is nil unless adjustShares is running.
	peers      map[admission.Client]*refusedPeer
	passShares map[admission.Client]float64
}

type refusedPeer struct {
	// Below 1, allowance is the share of the peer's connections that pass.
	allowance float64
	// These count the current interval.
	refusalCount, lossCount int
}

// recordRefusal reports whether the caller must close the connection after the response, or delay an HTTP/2 response.
func (t *throttle) recordRefusal(client admission.Client, hasLostPackets bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[client]
	if peer == nil {
		if !hasLostPackets || len(t.peers) >= maxTrackedPeers {
			return false
		}
		if t.peers == nil {
			t.peers = map[admission.Client]*refusedPeer{}
			go t.adjustShares()
		}
		peer = &refusedPeer{allowance: maxAllowance}
		t.peers[client] = peer
	}
	peer.refusalCount++
	if hasLostPackets {
		peer.lossCount++
	}
	share, isThrottled := t.passShares[client]
	return isThrottled && rand.Float64() >= share
}

func (t *throttle) adjustShares() {
	for isActive := true; isActive; isActive = t.finishInterval() {
		time.Sleep(throttleInterval)
	}
}

func (t *throttle) finishInterval() (isActive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shares := map[admission.Client]float64{}
	for client, peer := range t.peers {
		factor := allowanceGrowth
		if peer.refusalCount >= minLinkRefusals && 100*peer.lossCount >= minLossPercent*peer.refusalCount {
			factor = 0.5
		}
		*peer = refusedPeer{allowance: max(minAllowance, factor*peer.allowance)}
		if peer.allowance >= maxAllowance {
			delete(t.peers, client)
		} else if peer.allowance < 1 && len(shares) < maxThrottledPeers {
			shares[client] = peer.allowance
		}
	}
	if !maps.Equal(shares, t.passShares) {
		t.passShares = shares
		if err := t.setPassShares(shares); err != nil {
			slog.Debug("throttling connection attempts failed", "error", err)
			t.passShares = nil
		}
	}
	if len(t.peers) == 0 {
		t.peers = nil
	}
	return t.peers != nil
}

func (t *throttle) countThrottledPeers() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.passShares)
}
