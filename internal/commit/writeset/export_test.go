package writeset

import (
	"time"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/format/ct"
)

// HasCompressed reports whether this node has compressed tile.
func (c *Client) HasCompressed(name ct.ShardName, tile ct.Tile) bool {
	_, isCached := c.tiles.compressed.Peek(tileKey{name, tile})
	return isCached
}

// SetRelayLatency makes the hedge delay of relays that of a mean latency.
func (c *Client) SetRelayLatency(latency time.Duration) {
	for range 100 {
		c.options.Monitor.RecordCall(monitor.Read, "relay", latency)
	}
}

// ListRelays is listRelays.
var ListRelays = listRelays

// ReadRemotePage is Transport.readRemotePage.
var ReadRemotePage = Transport.readRemotePage
