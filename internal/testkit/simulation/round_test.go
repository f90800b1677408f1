package simulation

import (
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/stripe"
	"navarretrust.example/tilelog/internal/commit/writeset"
)

// round holds the requests that one event sends on one link, like the sequencer's outbox.
// The network loses, delays or duplicates them together.
type round struct {
	linkName string
	messages []message
	// sendEndTime is the result of chargeBytes for the last message.
	sendEndTime time.Duration
}

// sendMessage adds m to a round of the current event, unless production sends it by itself.
func (w *world) sendMessage(m message) {
	service, isInRound := writeset.SelectRoundLink(m.request)
	if !isInRound {
		w.transmitBetween(m.from, m.to, m.deliver)
		return
	}
	for _, r := range w.openRounds {
		if r.linkName == service.Name && r.messages[0].from == m.from && r.messages[0].to == m.to {
			r.messages, r.sendEndTime = append(r.messages, m), m.from.chargeBytes(m.to, m.request)
			return
		}
	}
	r := &round{service.Name, []message{m}, m.from.chargeBytes(m.to, m.request)}
	w.openRounds = append(w.openRounds, r)
	w.runAfterSending(&r.sendEndTime, func() {
		w.transmitOnLink(link{m.from, m.to, service.Name}, func() { m.to.receiveRound(r.messages) })
	})
}

// chargeBytes returns the time at which content has left h.
func (h *host) chargeBytes(to *host, content proto.Message) time.Duration {
	if h.sendRate == 0 || h == to {
		return 0
	}
	length := proto.Size(content)
	h.sentBytes += length
	h.sendEndTime = max(h.sendEndTime, h.world.elapsed) + time.Duration(length)*time.Second/time.Duration(h.sendRate)
	return h.sendEndTime
}

// runAfterSending runs transmit at *endTime, which may rise meanwhile.
func (w *world) runAfterSending(endTime *time.Duration, transmit func()) {
	if *endTime <= w.elapsed {
		transmit()
		return
	}
	w.schedule(*endTime-w.elapsed, func() { w.runAfterSending(endTime, transmit) })
}

func (p *process) newStripeReceiver() *stripe.Receiver {
	return stripe.NewReceiver(stripe.Options{
		MaxBytes: stripe.DefaultMaxBytes, SendFragment: p.sendFragment, After: p.After, StartTask: func(task func()) { p.After(0, task) },
		ApplyRound: func(requests []*protocolpb.Request, respond func([]replica.Result)) {
			p.replicas.HandleRound(requests, respond)
			p.world.checker.checkReplica(p)
		},
	})
}

func (p *process) sendFragment(target topology.NodeName, fragment *protocolpb.Fragment) {
	w, to := p.world, p.resolveName(target)
	if w.drawChance(w.network.faultRate) || p.corruptsFragments {
		fragment = proto.CloneOf(fragment)
		fragment.Content[w.random.IntN(len(fragment.Content))] ^= 1
	}
	w.runAfterSending(new(p.chargeBytes(to, fragment)), func() {
		w.transmitOnLink(link{p.host, to, "fragment"}, func() {
			if receiver := to.process; receiver != nil && !to.refusesConnections {
				receiver.After(0, func() {
					w.network.fragmentCount++
					w.expect(receiver.receiver.AddFragment(fragment) == nil, "a well-formed fragment")
				})
			}
		})
	})
}

func (m message) deliver() { m.to.receiveRound([]message{m}) }

// receiveRound applies messages at once, and responds after their fsync. Other events run in between.
func (h *host) receiveRound(messages []message) {
	w, p := h.world, h.process
	if p == nil {
		for _, m := range messages {
			m.respond(nil, errRefused)
		}
		return
	}
	requests := make([]*protocolpb.Request, len(messages))
	for i, m := range messages {
		requests[i] = m.request
	}
	sendResults := func(results []replica.Result) {
		for i, m := range messages {
			m.respond(results[i].Response, results[i].Err)
			if results[i].Err == nil && w.network.onResponse != nil && h.process == p {
				w.network.onResponse(m, results[i].Response)
			}
		}
	}
	p.After(0, func() {
		if requests[0].GetPull() != nil {
			p.replicas.HandlePull(requests[0], p.CallMember, func(response *protocolpb.Response, err error) {
				p.After(0, func() { sendResults([]replica.Result{{Response: response, Err: err}}) })
			})
			return
		}
		// onResponse may restart the host, so it must not run within the journal's write.
		p.receiver.HandleRound(requests, func(results []replica.Result) { p.After(0, func() { sendResults(results) }) })
	})
}
