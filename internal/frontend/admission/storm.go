package admission

import "time"

const (
	// Above maxRefusalsPerReceipt, refusals cost more CPU time than receipts do.
	maxRefusalsPerReceipt = 10
	// A link that delays one request in maxRefusalsPerLateRequest beyond its deadline is losing many packets.
	maxRefusalsPerLateRequest = 200
	// Fewer than minLinkRefusals in a period do not fill a link.
	minLinkRefusals = 100
	// A flood of connections begins above longAcceptQueue. The throttle then keeps the queue near shortAcceptQueue.
	longAcceptQueue, shortAcceptQueue = 256, 8
)

// stormDetector detects the three states in which answering every attempt would keep the node from
// recovering. It is not safe for concurrent use, and each use begins with advancePeriod.
type stormDetector struct {
	// processorStorm means that refusals displace receipts.
	processorStorm trigger
	// connectionStorm means that the accept queue overflows.
	connectionStorm trigger
	// latePeers has the peers with a recent late request.
	latePeers map[Client]*latePeer

	periodEndTime time.Time
	period        stormPeriod
}

type stormPeriod struct {
	receiptCount, refusalCount int
	isSaturated                bool
	// hasThrottledRefusal shows a storm that only the throttle holds back.
	hasThrottledRefusal, hasLongAcceptQueue bool
}

type latePeer struct {
	// linkStorm means that the peer's attempts fill the node's link.
	linkStorm trigger
	// These count the current period.
	lateCount, refusalCount int
}

func (d *stormDetector) advancePeriod(now time.Time) {
	if now.Before(d.periodEndTime) {
		return
	}
	period, endTime := d.period, d.periodEndTime
	d.period, d.periodEndTime = stormPeriod{}, now.Add(triggerPeriod)
	switch {
	case period.hasThrottledRefusal:
		d.processorStorm.recordPeriod(endTime, true)
	case period.refusalCount <= maxRefusalsPerReceipt*period.receiptCount:
		d.processorStorm.recordPeriod(endTime, false)
	case period.isSaturated: // A period without a commit may belong to an outage or to a storm, and is skipped.
		d.processorStorm.recordPeriod(endTime, true)
	}
	d.connectionStorm.recordPeriod(endTime, period.hasLongAcceptQueue)
	for client, peer := range d.latePeers {
		peer.linkStorm.recordPeriod(endTime, peer.refusalCount >= minLinkRefusals && peer.lateCount*maxRefusalsPerLateRequest >= peer.refusalCount)
		if peer.lateCount == 0 && peer.linkStorm.periodCount == 0 {
			delete(d.latePeers, client)
		}
		peer.lateCount, peer.refusalCount = 0, 0
	}
}

// recordLateRequest counts no refusal, since a client can send late requests to an idle node.
func (d *stormDetector) recordLateRequest(client Client) {
	if d.latePeers == nil {
		d.latePeers = map[Client]*latePeer{}
	}
	if d.latePeers[client] == nil {
		d.latePeers[client] = &latePeer{}
	}
	d.latePeers[client].lateCount++
}

// recordRefusal reports whether the peer's attempts fill the node's link.
func (d *stormDetector) recordRefusal(now time.Time, client Client) bool {
	peer := d.latePeers[client]
	if peer == nil {
		return false
	}
	peer.refusalCount++
	return peer.linkStorm.isActive(now)
}
