package writeset

import (
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

// HasCompressed reports whether this node has compressed tile.
func (c *Client) HasCompressed(name ct.ShardName, tile ct.Tile) bool {
	_, isCached := c.tiles.compressed.Peek(tileKey{name, tile})
	return isCached
}

// DisableHedging keeps a slow read from asking a second node, and from demoting the first.
func (c *Client) DisableHedging() { c.options.Monitor.SetMinHedgeDelay(time.Hour) }

// ListRelays is listRelays.
var ListRelays = listRelays

// ReadRemotePage is Transport.readRemotePage.
var ReadRemotePage = Transport.readRemotePage
