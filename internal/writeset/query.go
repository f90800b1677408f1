package writeset

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/protocol"
	"navarretrust.example/tilelog/internal/topology"
	"navarretrust.example/tilelog/internal/wait"
)

const (
	queryTimeout = time.Second
	// queryInterval bounds the load that one node's readers put on the write set.
	queryInterval = 2 * time.Millisecond
	// searchWidth storage nodes are asked for a write set that is out of sight.
	searchWidth = 9
	// searchDelay lets the lock name the write set first, so that a node of a large
	// cluster opens searchWidth connections per shard only when the lock does not help.
	searchDelay = 300 * time.Millisecond
	// absentSampleLifetime keeps the polling of a shard that is not created from connecting every pair of nodes.
	absentSampleLifetime = time.Minute
)

type queryResult struct {
	// checkpoint is verified, but was read from a majority only if err is nil.
	checkpoint ct.Checkpoint
	head       protocol.Head
	// reports are in order of arrival.
	reports protocol.Reports
	err     error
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

// awaitQuery waits for a query that starts after the call. The running one may
// have missed a receipt that the caller has seen.
func (s *shard) awaitQuery(ctx context.Context) queryResult {
	s.mutex.Lock()
	if s.next == nil {
		s.next = &query{done: make(chan struct{})}
	}
	awaited := s.next
	if !s.isQuerying {
		s.isQuerying = true
		go s.runQueries(context.WithoutCancel(ctx))
	}
	s.mutex.Unlock()
	select {
	case <-awaited.done:
		return awaited.result
	case <-ctx.Done():
		return queryResult{err: ctx.Err()}
	}
}

func (s *shard) runQueries(ctx context.Context) {
	for {
		s.mutex.Lock()
		current, previous := s.next, s.last
		s.next, s.isQuerying = nil, current != nil
		s.mutex.Unlock()
		if current == nil {
			return
		}
		pause := time.After(queryInterval)
		current.result = s.queryMembers(ctx, previous)
		s.mutex.Lock()
		s.last = current.result
		s.mutex.Unlock()
		close(current.done)
		<-pause
	}
}

// queryMembers drives one protocol.CheckpointRead. Unless the previous one found
// a majority, it also asks the lock and some storage nodes for the write set.
func (s *shard) queryMembers(ctx context.Context, previous queryResult) queryResult {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	read := protocol.CheckpointRead{Log: s.log, Head: previous.head, Verified: previous.checkpoint}
	isAbsentFromLock := false

	// Each operation runs in its own goroutine, and its continuation in this one.
	continuations, pendingCount := make(chan func()), 0
	startOperation := func(operation func() func()) {
		pendingCount++
		go func() {
			select {
			case continuations <- operation():
			case <-ctx.Done():
			}
		}()
	}
	var startCalls func([]protocol.Call)
	startCalls = func(calls []protocol.Call) {
		for _, call := range calls {
			startOperation(func() func() {
				response, err := s.Transport.Call(ctx, call.Member, call.Request)
				return func() {
					if err == nil {
						startCalls(read.HandleResponse(call, response))
					}
				}
			})
		}
	}

	if previous.err != nil || !previous.head.Exists() {
		read.Head = protocol.Head{}
		if !errors.Is(previous.err, ErrNotCreated) || len(s.sample) < searchWidth || time.Since(s.sampledAt) > absentSampleLifetime {
			s.sample, s.sampledAt = s.sampleStorageNodes(), time.Now()
		}
		startCalls(read.Query(previous.head.Membership.Members()))
		startOperation(func() func() {
			if s.Lock != nil && len(s.Nodes()) > searchWidth {
				wait.Sleep(ctx, searchDelay)
			}
			return func() { startCalls(read.Query(s.sample)) }
		})
		if s.Lock != nil {
			startOperation(func() func() {
				record, err := s.readLockRecord(ctx)
				return func() {
					isAbsentFromLock = err == nil && !record.Head.IsCreated()
					startCalls(read.Query(record.Head.Membership.Members()))
				}
			})
		}
	}
	startCalls(read.Start())
	for ; !read.IsComplete() && pendingCount > 0 && ctx.Err() == nil; pendingCount-- {
		select {
		case continuation := <-continuations:
			continuation()
		case <-ctx.Done():
		}
	}
	result := queryResult{checkpoint: read.Verified, head: read.Head, reports: read.Reports}
	switch {
	case read.IsComplete():
	case isAbsentFromLock && !read.Head.Exists():
		result.err = ErrNotCreated
	default:
		result.err = fmt.Errorf("no majority of the write set %v of shard %s is reachable and recovered", read.Head.Membership.Members(), s.log.Name)
	}
	return result
}

func (s *shard) readLockRecord(ctx context.Context) (protocol.LockRecord, error) {
	encoded, err := s.Lock.Get(ctx, s.log.ID)
	if err != nil {
		return protocol.LockRecord{}, err
	}
	return protocol.ParseLockRecord(encoded)
}

func (s *shard) sampleStorageNodes() (sample protocol.WriteSet) {
	nodes := s.Nodes()
	for _, index := range rand.Perm(len(nodes)) {
		if nodes[index].HasRole(topology.RoleStorage) && (len(sample) < searchWidth || s.Lock == nil) {
			sample = append(sample, nodes[index].Name)
		}
	}
	return sample
}
