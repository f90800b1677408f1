package writeset

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// getLockHead returns the head of the lock record that this node read last.
func (s *shard) getLockHead() protocol.Head {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lockHead
}

func (s *shard) setLockHead(head protocol.Head) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lockHead = head
	s.observeCommit(head)
}

// observeCommit records that head is committed. An accepted head proves no freeze, because
// a takeover may discard it. The caller holds mutex.
func (s *shard) observeCommit(head protocol.Head) {
	if head.IsCreated() && head.Lifecycle > s.finalHead.Lifecycle {
		s.finalHead = head
	}
}

func (s *shard) getFinalHead() protocol.Head {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.finalHead
}

// readFinalHead asks the lock whether a freeze is committed, within half of the time that ctx has left.
func (s *shard) readFinalHead(ctx context.Context) {
	if s.Lock == nil {
		return
	}
	timeout := queryTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, _ = s.readLockRecord(ctx) // After an error, finalHead stays as it is.
}

// listCommittedHeads returns trees that are committed, whether or not a majority is reachable:
// that of a signed checkpoint, and that of the lock's record, whose swap is the commit point.
func (s *shard) listCommittedHeads() []ct.TreeHead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []ct.TreeHead{s.last.checkpoint.TreeHead, s.lockHead.TreeHead}
}

// GetCommittedSize returns a lower bound of the committed tree size, without I/O.
func (c *Client) GetCommittedSize(name ct.ShardName) ct.TreeSize {
	head, _ := c.GetCommittedHead(name)
	return head.Size
}

// GetCommittedHead returns the newest tree that this node knows to be committed, without
// I/O. It is zero if there is none. isFinal says that a committed head has frozen that tree.
func (c *Client) GetCommittedHead(name ct.ShardName) (head ct.TreeHead, isFinal bool) {
	s := c.shards.Get(name)
	if s == nil {
		return ct.TreeHead{}, false
	}
	head = c.LatestCheckpoint(name).TreeHead
	if locked := s.getLockHead(); locked.Timestamp >= head.Timestamp {
		head = locked.TreeHead
	}
	final := s.getFinalHead()
	return head, final.Exists() && final.Root == head.Root
}
