package writeset

import (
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
// I/O. It is zero if there is none. isFinal says that a frozen head is known to have that tree.
func (c *Client) GetCommittedHead(name ct.ShardName) (head ct.TreeHead, isFinal bool) {
	s := c.shards[name]
	if s == nil {
		return ct.TreeHead{}, false
	}
	head, known := c.LatestCheckpoint(name).TreeHead, s.getLastResult().head
	if locked := s.getLockHead(); locked.Timestamp >= head.Timestamp {
		head, known = locked.TreeHead, locked
	}
	return head, known.Lifecycle >= protocol.Frozen && known.Root == head.Root
}
