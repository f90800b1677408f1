package writeset

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// A member holds a watch for watchDuration, and a node renews only those that it has used within that time.
	watchDuration = 30 * time.Second
	// watchRetryDelay follows a failed watch.
	watchRetryDelay = 250 * time.Millisecond
	// maxHeldWatches bounds a member's goroutines. Each other node has one watch there.
	maxHeldWatches = 8192
)

// WaitForSequencer returns the owner of the highest epoch that a member has promised, once that is not
// former, which may be empty. The result is only a hint. Members announce their promises, so waiting
// sends no messages, and cannot slow an overloaded write set further.
func (c *Client) WaitForSequencer(ctx context.Context, name ct.ShardName, former topology.NodeName) (topology.NodeName, error) {
	s, err := c.findShard(name)
	if err != nil {
		return "", err
	}
	for {
		changed := c.promises.changes.GetChannel()
		highest, isWatching := c.promises.watchMembers(name, s.listReadOrder())
		last := s.getLastResult()
		if !isWatching {
			last = s.awaitQuery(ctx)
		}
		if highest = findHighestPromise(highest, last.reports); highest.Owner != "" && highest.Owner != former {
			return highest.Owner, nil
		}
		if !isWatching || !wait.Receive(ctx, changed) {
			return "", errors.Join(fmt.Errorf("shard %s has no known sequencer", name), last.err, ctx.Err())
		}
	}
}

func findHighestPromise(highest protocol.Epoch, reports protocol.Reports) protocol.Epoch {
	for _, report := range reports {
		if report.Promised.Counter > highest.Counter {
			highest = report.Promised
		}
	}
	return highest
}

// promiseWatcher keeps one pending call to each member, for all shards.
type promiseWatcher struct {
	transport Transport
	changes   wait.Broadcast

	mutex   sync.Mutex
	watches map[topology.NodeName]*promiseWatch
}

type promiseWatch struct {
	// promises is nil before the first response, and after a failure.
	promises  *protocolpb.Promises
	hasFailed bool
	useTime   time.Time
}

// watchMembers returns the highest promise received so far. isWatching requires working watches on
// a majority of members, because a silent member's watch stays pending and announces nothing.
func (w *promiseWatcher) watchMembers(name ct.ShardName, members []topology.NodeName) (highest protocol.Epoch, isWatching bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watchCount := 0
	for _, member := range members {
		watch := w.watches[member]
		if watch == nil {
			watch = &promiseWatch{}
			w.watches[member] = watch
			go w.runWatch(member, watch)
		}
		if watch.useTime = time.Now(); !watch.hasFailed {
			watchCount++
		}
		if promised := protocol.ParseEpoch(watch.promises.GetEpochs()[string(name)]); promised.Counter > highest.Counter {
			highest = promised
		}
	}
	return highest, watchCount > len(members)/2
}

func (w *promiseWatcher) runWatch(member topology.NodeName, watch *promiseWatch) {
	updateWatches := func(update func()) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		update()
		w.changes.WakeAll()
	}
	defer updateWatches(func() { delete(w.watches, member) })
	for isInUse := true; isInUse; {
		promises, err := w.transport.watchPromises(member, watch.promises)
		updateWatches(func() {
			watch.promises, watch.hasFailed, isInUse = promises, err != nil, time.Since(watch.useTime) < watchDuration
		})
		if err != nil {
			time.Sleep(watchRetryDelay)
			return
		}
	}
}

func (t Transport) watchPromises(member topology.NodeName, known *protocolpb.Promises) (*protocolpb.Promises, error) {
	if t.Replicas != nil && member == t.Replicas.Name() {
		return waitForPromises(t.Replicas, known), nil
	}
	var response protocolpb.Response
	request, done := &protocolpb.Request{Operation: &protocolpb.Request_WatchPromises{WatchPromises: known}}, make(chan error, 1)
	link := t.Pool.Link(member, queryLink)
	link.Queue(request, watchDuration+readTimeout, func(encoded []byte, err error) {
		if err == nil {
			err = proto.Unmarshal(encoded, &response)
		}
		done <- err
	})
	link.Flush()
	err := <-done
	return response.Promises, err
}

func waitForPromises(replicas *replica.Set, known *protocolpb.Promises) *protocolpb.Promises {
	ctx, cancel := context.WithTimeout(context.Background(), watchDuration)
	defer cancel()
	return replicas.WaitForPromises(ctx, known)
}

func (s *server) handleWatch(known *protocolpb.Promises, responder peer.Responder) {
	if !s.watches.TryAcquire(1) {
		responder.Queue(nil, fmt.Errorf("%d watches are pending", maxHeldWatches))
		return
	}
	go func() {
		defer s.watches.Release(1)
		responder.Queue(&protocolpb.Response{Promises: waitForPromises(s.replicas, known)}, nil)
		responder.Flush()
	}()
}
