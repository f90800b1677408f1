package writeset

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// The age at which a node outside the write set stops using settings grows with the
// node count, which bounds the load on the write set.
const minSettingsLifetime, settingsLifetimePerNode, maxSettingsLifetime = 2 * time.Second, 20 * time.Millisecond, 10 * time.Second

// GetSettings returns the settings of the latest head seen on this node. It waits for a query
// if there is no such head, or the last query is too old. If that query fails, the known settings apply.
func (c *Client) GetSettings(ctx context.Context, name ct.ShardName) (protocol.Settings, error) {
	s, err := c.findShard(name)
	if err != nil {
		return protocol.Settings{}, err
	}
	if s.local != nil {
		if settings, isFollowing := s.local.GetFollowedSettings(); isFollowing {
			return settings, nil
		}
	}
	lifetime := min(max(minSettingsLifetime, settingsLifetimePerNode*time.Duration(len(s.Nodes()))), maxSettingsLifetime)
	last := s.getLastResult()
	if age := time.Since(last.startTime.Add(last.duration)); age >= lifetime || !s.getSettingsHead().Exists() {
		if result := s.awaitQuery(ctx); !s.getSettingsHead().Exists() {
			return protocol.Settings{}, result.err
		}
	} else if age >= lifetime/2 {
		s.requestQuery(ctx)
	}
	return s.getSettingsHead().Settings, nil
}

func (s *shard) getSettingsHead() protocol.Head {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.settingsHead
}
