package writeset

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// settingsRefreshInterval is how often a node outside the write set looks for changed settings.
const settingsRefreshInterval = 10 * time.Second

// GetSettings returns the settings of the latest head seen on this node. It waits for
// a query only if there is no such head.
func (c *Client) GetSettings(ctx context.Context, name ct.ShardName) (protocol.Settings, error) {
	s, err := c.findShard(name)
	if err != nil {
		return protocol.Settings{}, err
	}
	if s.local != nil && s.local.IsFollowing() {
		return s.local.Head().Settings, nil
	}
	result := s.getLastResult()
	if !result.head.Exists() {
		if result = s.awaitQuery(ctx); !result.head.Exists() {
			return protocol.Settings{}, result.err
		}
	}
	s.settingsRefresh.Do(func() { go s.awaitQuery(context.Background()) })
	return result.head.Settings, nil
}
