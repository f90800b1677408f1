package writeset

import (
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// GetStatusTimestamp returns, without I/O, the StatusTimestamp of a head that this node has seen and that is frozen if isFrozen, and otherwise active. It is zero if there is none.
func (c *Client) GetStatusTimestamp(name ct.ShardName, isFrozen bool) ct.Timestamp {
	s := c.shards.Get(name)
	if s == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, head := range []protocol.Head{s.finalHead, s.lockHead, s.settingsHead} {
		if head.StatusTimestamp != 0 && (head.Lifecycle != protocol.Active) == isFrozen {
			return head.StatusTimestamp
		}
	}
	return 0
}
