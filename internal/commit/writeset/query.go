package writeset

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	queryTimeout = time.Second
	// The interval between a shard's queries grows with the nodes, and with the shards that this node is querying.
	// That bounds the load on the write set, which all shards share.
	minQueryInterval, queryIntervalPerNode, maxQueryInterval = 2 * time.Millisecond, 400 * time.Microsecond, 250 * time.Millisecond
	// queryHedgeDelay is how long a query waits for the members that completed the previous one, before it asks the others.
	queryHedgeDelay = 10 * time.Millisecond
	// searchWidth storage nodes are asked for the write set when it is unknown, or has no majority.
	searchWidth = 9
	// searchDelay lets the lock name the write set first, so that a node of a large
	// cluster opens searchWidth connections per shard only when the lock does not help.
	searchDelay = 300 * time.Millisecond
	// The lifetimes of a sample bound the rate of new connections. The longer one is for
	// a shard that the lock does not know, which may be polled for months.
	sampleLifetime, absentSampleLifetime = 2 * time.Second, 10 * time.Minute
)

type queryResult struct {
	// checkpoint is verified, but was read from a majority only if err is nil.
	checkpoint ct.Checkpoint
	head       protocol.Head
	// reports are in order of arrival.
	reports   protocol.Reports
	startTime time.Time
	duration  time.Duration
	err       error
}

type query struct {
	done   chan struct{}
	result queryResult
}

func (s *shard) getLastResult() queryResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.last
}

func (s *shard) setLastResult(result queryResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.last = result
	if result.err == nil || result.head.IsAfter(s.settingsHead) {
		s.settingsHead = result.head
	}
	// A checkpoint is signed only after the commit of its head. A pinned one is served only after a commit.
	signed, head := result.checkpoint.TreeHead, result.head
	// An earlier head may have committed the lifecycle. If that is frozen, every later one has the same tree.
	if result.checkpoint.Note != nil && (signed == head.TreeHead || signed == head.PinnedCheckpoint.TreeHead || head.CommittedLifecycle == head.Lifecycle && signed.Root == head.Root) {
		s.observeCommit(result.head)
	}
}

// awaitQuery waits for a query that starts after the call. The running one may
// have missed a receipt that the caller has seen.
func (s *shard) awaitQuery(ctx context.Context) queryResult {
	awaited := s.requestQuery(ctx)
	select {
	case <-awaited.done:
		return awaited.result
	case <-ctx.Done():
		return queryResult{err: ctx.Err()}
	}
}

// requestQuery returns the next query, which runs even if ctx ends.
func (s *shard) requestQuery(ctx context.Context) *query {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = &query{done: make(chan struct{})}
	}
	awaited := s.next
	if !s.isQuerying {
		s.isQuerying = true
		go s.runQueries(context.WithoutCancel(ctx))
	}
	return awaited
}

func (s *shard) runQueries(ctx context.Context) {
	s.queryingShardCount.Add(1)
	defer s.queryingShardCount.Add(-1)
	for {
		s.mutex.Lock()
		current, previous := s.next, s.last
		s.next, s.isQuerying = nil, current != nil
		s.mutex.Unlock()
		if current == nil {
			return
		}
		interval := queryIntervalPerNode * time.Duration(int64(len(s.Nodes()))*s.queryingShardCount.Load())
		pause := time.After(min(max(minQueryInterval, interval), maxQueryInterval))
		current.result = s.queryMembers(ctx, previous)
		s.setLastResult(current.result)
		close(current.done)
		<-pause
	}
}

// queryMembers drives one protocol.CheckpointRead. Unless the previous one found
// a majority, it also asks the lock and some storage nodes for the write set.
func (s *shard) queryMembers(ctx context.Context, previous queryResult) queryResult {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	read := &runningRead{
		CheckpointRead: protocol.CheckpointRead{Log: s.log, Head: previous.head, Verified: previous.checkpoint},
		shard:          s, continuations: make(chan continuation),
	}
	if previous.err != nil || !previous.head.Exists() {
		read.startWriteSetSearch(ctx)
	}
	startTime := time.Now()
	for _, call := range read.Start() {
		if previous.err == nil && previous.duration < queryHedgeDelay && !previous.reports.Contains(call.Member) {
			read.deferredCalls = append(read.deferredCalls, call)
		} else {
			read.startCalls(ctx, []protocol.Call{call})
		}
	}
	read.runContinuations(ctx)

	result := queryResult{checkpoint: read.Verified, head: read.Head, reports: read.Reports, startTime: startTime, duration: time.Since(startTime)}
	switch {
	case read.IsComplete():
	case read.isAbsentFromLock && !read.Head.Exists():
		result.err = ErrNotCreated
		if hostCount, required := s.countReportingHosts(read.Reports), s.WriteSetSize/2+1; hostCount < required {
			result.err = fmt.Errorf("the lock has no record of shard %s, and %d storage hosts answer, expected at least %d", s.log.Name, hostCount, required)
		}
	default:
		result.err = fmt.Errorf("no majority of the write set %v of shard %s is reachable and recovered", read.Head.Membership.Members(), s.log.Name)
	}
	return result
}

// runningRead performs the I/O of a CheckpointRead. Each operation runs in its own
// goroutine, and returns a continuation, which alone may change the read.
type runningRead struct {
	protocol.CheckpointRead
	shard            *shard
	continuations    chan continuation
	pendingCount     int
	isAbsentFromLock bool
	// deferredCalls start after queryHedgeDelay.
	deferredCalls []protocol.Call
}

type continuation func()

func (r *runningRead) startOperation(ctx context.Context, operation func() continuation) {
	r.pendingCount++
	go func() {
		select {
		case r.continuations <- operation():
		case <-ctx.Done():
		}
	}()
}

// runContinuations returns once the read is complete, no operation remains, or ctx ends.
func (r *runningRead) runContinuations(ctx context.Context) {
	for hedgeTimeout := time.After(queryHedgeDelay); !r.IsComplete() && r.pendingCount+len(r.deferredCalls) > 0 && ctx.Err() == nil; {
		select {
		case resume := <-r.continuations:
			r.pendingCount--
			resume()
		case <-hedgeTimeout:
			r.startCalls(ctx, r.deferredCalls)
			r.deferredCalls = nil
		case <-ctx.Done():
		}
	}
}

func (r *runningRead) startCalls(ctx context.Context, calls []protocol.Call) {
	for _, call := range calls {
		r.startOperation(ctx, func() continuation {
			response, err := r.shard.Transport.Call(ctx, call.Member, call.Request)
			return func() {
				if err == nil {
					r.startCalls(ctx, r.HandleResponse(call, response))
				}
			}
		})
	}
}

// startWriteSetSearch discards the known head, and queries its members, those that
// the lock names, and a sample of the storage nodes.
func (r *runningRead) startWriteSetSearch(ctx context.Context) {
	s, formerMembers := r.shard, r.Head.Membership.Members()
	r.Head = protocol.Head{}
	r.startCalls(ctx, r.Query(formerMembers))
	r.startOperation(ctx, func() continuation {
		if s.Lock != nil && len(s.Nodes()) > searchWidth {
			wait.Sleep(ctx, searchDelay)
		}
		return func() { r.startCalls(ctx, r.Query(s.sampleStorageNodes(r.isAbsentFromLock))) }
	})
	if s.Lock != nil {
		r.startOperation(ctx, func() continuation {
			record, err := s.getRelayedRecord(), error(nil)
			if !record.Head.IsCreated() {
				record, err = s.readLockRecord(ctx)
			}
			return func() {
				r.isAbsentFromLock = err == nil && !record.Head.IsCreated()
				r.startCalls(ctx, r.Query(record.Head.Membership.Members()))
			}
		})
	}
}

func (s *shard) readLockRecord(ctx context.Context) (protocol.LockRecord, error) {
	encoded, err := s.Lock.Get(ctx, s.log.ID)
	if err != nil {
		return protocol.LockRecord{}, err
	}
	record, err := protocol.ParseLockRecord(encoded)
	if record.Head.IsCreated() {
		s.setLockHead(record.Head)
	}
	if record.ForkReason != "" {
		s.hasForked.Store(true)
	}
	return record, err
}

// getRelayedRecord returns a record that names the nodes to ask, but proves nothing about the present.
// It is zero if there is none, or if it shows a fork, which only a read of the lock may establish.
func (s *shard) getRelayedRecord() protocol.LockRecord {
	if s.GetRelayedRecord == nil {
		return protocol.LockRecord{}
	}
	record, err := protocol.ParseLockRecord(s.GetRelayedRecord(s.log.ID))
	if err != nil || record.ForkReason != "" {
		return protocol.LockRecord{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record.Head.IsCreated() && record.Head.Timestamp > s.lockHead.Timestamp {
		s.lockHead = record.Head
		s.observeCommit(record.Head)
	}
	return record
}

// sampleStorageNodes returns searchWidth random storage nodes, down ones last, or all without a lock.
// The shards share the sample, and so its connections, and a growing table changes it little.
func (s *shard) sampleStorageNodes(isAbsentFromLock bool) (sample protocol.WriteSet) {
	lifetime := sampleLifetime
	if isAbsentFromLock {
		lifetime = absentSampleLifetime
	}
	salt, ranks := time.Now().Truncate(lifetime).String(), map[topology.NodeName]uint64{}
	for _, node := range topology.SelectByRole(s.Nodes(), topology.RoleStorage) {
		sample, ranks[node.Name] = append(sample, node.Name), maphash.String(s.sampleSeed, salt+string(node.Name))>>1
		if isDown(node) {
			ranks[node.Name] |= 1 << 63
		}
	}
	if s.Lock == nil || len(sample) <= searchWidth {
		return sample
	}
	lastRank := slices.Sorted(maps.Values(ranks))[searchWidth-1]
	return slices.DeleteFunc(sample, func(name topology.NodeName) bool { return ranks[name] > lastRank })
}
