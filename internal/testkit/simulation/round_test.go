package simulation

import (
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/writeset"
)

// round holds the requests that one event sends on one link, like the sequencer's outbox.
// The network loses, delays or duplicates them together.
type round struct {
	linkName string
	messages []message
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
			r.messages = append(r.messages, m)
			return
		}
	}
	r := &round{service.Name, []message{m}}
	w.openRounds = append(w.openRounds, r)
	w.transmitOnLink(link{m.from, m.to, service.Name}, func() { m.to.receiveRound(r.messages) })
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
		p.replicas.HandleRound(requests, func(results []replica.Result) { p.After(0, func() { sendResults(results) }) })
		w.checker.checkReplica(p)
	})
}
