package sequencer

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/writeset"
)

const (
	maxRoundBytes = peer.MaxMessageBytes / 2
	// maxLocalRounds is reached only while the local disk stalls. Each term bounds the bytes of its own calls.
	maxLocalRounds = 256
)

var errLocalBacklog = errors.New("the local member does not keep up")

// outbox collects what the machine sends during one event. All shards then share one message
// to each member and one lock transaction, whose results again arrive as one event.
type outbox struct {
	rounds       []*round
	transactions []*transaction
	answers      []*submitCall
	// callbacks run before the event ends.
	callbacks []func()
}

type round struct {
	member  topology.NodeName
	service peer.LinkService
	timeout time.Duration
	length  int
	// queue is set if the round's event must start sending it.
	queue     *sendQueue
	requests  []*protocolpb.Request
	callbacks []func(*protocolpb.Response, error)
}

type transaction struct {
	timeout   time.Duration
	swaps     []lock.Swap
	callbacks []func([]byte, error)
}

func (o *outbox) addRequest(
	member topology.NodeName, service peer.LinkService, request *protocolpb.Request, timeout time.Duration, callback func(*protocolpb.Response, error),
) {
	var last *round
	for _, r := range o.rounds {
		if r.member == member && r.service == service {
			last = r
		}
	}
	length := proto.Size(request)
	if last == nil || last.length+length > maxRoundBytes {
		last = &round{member: member, service: service}
		o.rounds = append(o.rounds, last)
	}
	last.requests, last.callbacks = append(last.requests, request), append(last.callbacks, callback)
	last.length, last.timeout = last.length+length, max(last.timeout, timeout)
}

func (o *outbox) addSwap(swap lock.Swap, timeout time.Duration, callback func([]byte, error)) {
	index := slices.IndexFunc(o.transactions, func(t *transaction) bool {
		return len(t.swaps) < lock.MaxSwapCount && !slices.ContainsFunc(t.swaps, func(other lock.Swap) bool { return other.ID == swap.ID })
	})
	if index < 0 {
		index, o.transactions = len(o.transactions), append(o.transactions, &transaction{})
	}
	t := o.transactions[index]
	t.swaps, t.callbacks, t.timeout = append(t.swaps, swap), append(t.callbacks, callback), max(t.timeout, timeout)
}

// closeOutbox ends an event. The caller holds the mutex, which puts each member's writes in order.
func (s *Service) closeOutbox() outbox {
	for i := 0; i < len(s.outbox.callbacks); i++ { //nolint:intrange // A callback may add another.
		s.outbox.callbacks[i]()
	}
	closed := s.outbox
	s.outbox = outbox{}
	for _, r := range closed.rounds {
		if r.service != writeset.WriteLink {
			continue
		}
		if s.sendQueues[r.member] == nil {
			s.sendQueues[r.member] = &sendQueue{send: s.sendRound}
		}
		if queue := s.sendQueues[r.member]; queue.add(r) {
			r.queue = queue
		}
	}
	return closed
}

// sendOutbox encodes and sends without the mutex. It does not block.
func (s *Service) sendOutbox(closed outbox) {
	for _, t := range closed.transactions {
		s.startTransaction(t)
	}
	for _, r := range closed.rounds {
		if r.service != writeset.WriteLink {
			s.sendRound(r)
		} else if r.queue != nil {
			r.queue.startSending(r.length)
		}
	}
	s.sendAnswers(closed.answers)
}

func (s *Service) startTransaction(t *transaction) {
	startOperation(environment{s}, t.timeout, func(records [][]byte, err error) {
		for i, callback := range t.callbacks {
			callback(records[i], err)
		}
	}, func(ctx context.Context) ([][]byte, error) {
		startTime := time.Now()
		records, err := s.options.Lock.SwapRecords(ctx, t.swaps)
		s.metrics.observeSwap(startTime, err)
		return records, err
	})
}

func (s *Service) sendRound(r *round) {
	callbacks, member, isControl, transport := r.callbacks, r.member, r.service == writeset.ControlLink, s.options.Transport
	finishRound := func(results []replica.Result) {
		s.runEvent(func() {
			for i, callback := range callbacks {
				callback(results[i].Response, results[i].Err)
			}
			if isControl && results[0].Err == nil && s.machine.IsRemoteMember(member) {
				transport.Pool.Link(member, writeset.WriteLink).KeepWarm() // A standby that takes over must append a backlog.
			}
		})
	}
	if transport.Replicas == nil || r.member != s.options.Name {
		transport.SendRound(r.member, r.service, r.requests, r.timeout, finishRound)
		return
	}
	select {
	case s.localRounds[r.service] <- func() { transport.Replicas.HandleRound(r.requests, finishRound) }:
	default:
		go finishRound(slices.Repeat([]replica.Result{{Err: errLocalBacklog}}, len(callbacks)))
	}
}

// runLocalRounds is a link to this node's own member. A stalled disk delays its results past their timeouts.
func (s *Service) runLocalRounds(rounds <-chan func()) {
	for {
		select {
		case handleRound := <-rounds:
			handleRound()
		case <-s.lifetime.Done():
			return
		}
	}
}
