package simulation

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

var (
	errTimeout = errors.New("timeout")
	errRefused = errors.New("connection refused")
)

const minLatency = 50 * time.Microsecond

type network struct {
	// isBlocked is indexed by sender and receiver.
	isBlocked map[[2]*host]bool
	// faultRate is the probability of each of loss, a long delay, duplication and corruption.
	faultRate float64
	// modelsTCP replaces faultRate by drawPathDelay, and keeps the order on each named link.
	modelsTCP bool
	// siteRoundTrip is that between two hosts in different sites.
	siteRoundTrip time.Duration
	// arrivalTimes has that of each link's last message.
	arrivalTimes map[link]time.Duration
	// intercept, if it returns true, takes over the delivery of a request.
	intercept func(message) bool
	// onResponse may inspect or change a response that is about to be sent.
	onResponse func(message, *protocolpb.Response)
}

type link struct {
	from, to *host
	name     string
}

type message struct {
	from, to *host
	request  *protocolpb.Request
	respond  func(*protocolpb.Response, error)
}

// getAppend returns the request's append, or for a pull one with its epoch and head, or else nil.
func (m message) getAppend() *protocolpb.Append {
	if pull := m.request.GetPull(); pull != nil {
		return &protocolpb.Append{Epoch: pull.Epoch, Head: pull.Head}
	}
	return m.request.GetAppend()
}

// getPayload returns the entries of an append, compressed or not.
func getPayload(request *protocolpb.Request) []byte {
	return getChunkContent(request.GetAppend().GetChunk())
}

func getChunkContent(chunk *protocolpb.Chunk) []byte {
	if blocks := chunk.GetBlocks(); len(blocks) > 0 {
		return blocks
	}
	return chunk.GetEntries()
}

// transmit runs deliver after a latency, or twice, or never.
func (w *world) transmit(deliver func()) {
	rate := w.network.faultRate
	switch draw := w.random.Float64(); {
	case draw < rate:
	case draw < 2*rate:
		w.schedule(w.drawDuration(4*time.Second), deliver)
	case draw < 3*rate:
		w.schedule(w.drawDuration(4*time.Second), deliver)
		fallthrough
	default:
		w.schedule(minLatency+w.drawDuration(4*time.Millisecond), deliver)
	}
}

// drawPathDelay returns the distance, plus TCP's timeouts for the packets that from loses. It draws no number without losses.
func (w *world) drawPathDelay(from, to *host) (delay time.Duration) {
	if from.site != to.site {
		delay = w.network.siteRoundTrip / 2
	}
	for timeout := 200*time.Millisecond + 2*delay; from != to && from.lossRate > 0 && w.drawChance(from.lossRate); timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (w *world) transmitBetween(from, to *host, deliver func()) {
	w.transmitOnLink(link{from: from, to: to}, deliver)
}

func (w *world) transmitOnLink(l link, deliver func()) {
	if w.network.isBlocked[[2]*host{l.from, l.to}] {
		return
	}
	if !w.network.modelsTCP {
		w.transmit(deliver)
		return
	}
	delay := minLatency + w.drawDuration(time.Millisecond) + w.drawPathDelay(l.from, l.to)
	if l.name != "" {
		delay = max(delay, w.network.arrivalTimes[l]-w.elapsed)
		w.network.arrivalTimes[l] = w.elapsed + delay
	}
	w.schedule(delay, deliver)
}

// callNode runs handle on to after delay and after any pause, unless the call cannot arrive or return.
func (p *process) callNode(to *host, delay time.Duration, handle func(*process)) {
	w := p.world
	w.schedule(delay+w.drawPathDelay(p.host, to)+w.drawPathDelay(to, p.host), func() {
		receiver := to.process
		switch {
		case receiver == nil || to.refusesConnections || w.network.isBlocked[[2]*host{p.host, to}] || w.network.isBlocked[[2]*host{to, p.host}]:
		case to.isRunning():
			handle(receiver)
		default:
			receiver.After(0, func() { handle(receiver) })
		}
	})
}

// setPartition blocks or unblocks the traffic between h and others, both ways.
func (w *world) setPartition(isBlocked bool, h *host, others ...*host) {
	for _, other := range others {
		if other != h {
			w.network.isBlocked[[2]*host{h, other}], w.network.isBlocked[[2]*host{other, h}] = isBlocked, isBlocked
		}
	}
}

func (h *host) resolveName(name topology.NodeName) (resolved *host) {
	for _, candidate := range h.world.hosts {
		if candidate.name == name && (resolved == nil || h.usesClones) {
			resolved = candidate
		}
	}
	return resolved
}

// withTimeout returns a function that passes its first result to callback, unless
// timeout has passed.
func withTimeout[Value any](p *process, timeout time.Duration, callback func(Value, error)) func(Value, error) {
	isDone := false
	finish := func(value Value, err error) {
		if !isDone {
			isDone = true
			p.After(p.responseDelay, func() { callback(value, err) })
		}
	}
	var zero Value
	p.world.schedule(timeout, func() { finish(zero, errTimeout) })
	return finish
}

func (p *process) CallMember(member topology.NodeName, request *protocolpb.Request, timeout time.Duration, callback func(*protocolpb.Response, error)) {
	w, finish := p.world, withTimeout(p, timeout, callback)
	if checkpoint := request.GetPublish(); checkpoint != nil && request.Shard == string(shardName) {
		w.checker.recordSignature(protocol.ParseCheckpoint(checkpoint).TreeHead)
	}
	if entries := getPayload(request); len(entries) > 0 && w.drawChance(w.network.faultRate) {
		request = proto.CloneOf(request)
		getPayload(request)[w.random.IntN(len(entries))] ^= 1
	}
	to := p.resolveName(member)
	if to.refusesConnections && to != p.host {
		return
	}
	m := message{from: p.host, to: to, request: request, respond: func(response *protocolpb.Response, err error) {
		if content := getChunkContent(response.GetChunk()); len(content) > 0 && w.drawChance(w.network.faultRate) {
			content[w.random.IntN(len(content))] ^= 1
		}
		w.transmitBetween(to, p.host, func() { finish(response, err) })
	}}
	if w.network.intercept == nil || !w.network.intercept(m) {
		w.sendMessage(m)
	}
}

// QueryNodeStatus draws no random number, so that it does not change the schedule of a seed.
func (p *process) QueryNodeStatus(node topology.NodeName, timeout time.Duration, callback func(machine.NodeStatus, error)) {
	to, finish := p.resolveName(node), withTimeout(p, timeout, callback)
	p.callNode(to, time.Millisecond+to.statusDelay, func(receiver *process) { finish(receiver.machine.ReportNodeStatus(), nil) })
}

func (p *process) RequestTakeover(successor topology.NodeName, shard ct.ShardName, from protocol.Epoch, isPinned bool, timeout time.Duration, callback func(error)) {
	w, to := p.world, p.resolveName(successor)
	finish := withTimeout(p, timeout, func(_ struct{}, err error) { callback(err) })
	takeOver := func() {
		to.process.machine.TakeOver(shard, from, isPinned, func(err error) {
			w.transmitBetween(to, p.host, func() { finish(struct{}{}, err) })
		})
	}
	w.transmitBetween(p.host, to, func() {
		switch {
		case to.process == nil || to.refusesConnections:
		case to.isRunning():
			takeOver()
		default:
			to.process.After(0, takeOver)
		}
	})
}
