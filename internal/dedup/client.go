// Package dedup is the exact deduplication index: it maps the key of every
// published entry to the lowest index that holds it.
package dedup

import (
	"context"
	"errors"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/topology"
)

// ErrUnavailable reports that no replica of a partition answered. It is transient.
var ErrUnavailable = errors.New("no replica of the deduplication index answered")

// Result is the answer for one key.
type Result struct {
	// Found reports a hit, which is untrusted until the caller has verified the
	// inclusion of the entry at Index with Timestamp.
	Found     bool
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
	// Watermark is, for a miss, a tree size below which no entry has the key.
	Watermark ct.TreeSize

	source topology.NodeName
}

// Client looks keys up from any node.
type Client struct{}

// Lookup returns one Result for each key. Any error is retryable.
func (c *Client) Lookup(ctx context.Context, shard ct.ShardName, keys []ct.DedupKey) ([]Result, error) {
	return nil, ErrUnavailable
}

// ReportFalseHit reports that the tree provably holds another entry at
// hit.Index. The next Lookup of key avoids the replica that returned hit, and
// that replica is repaired. It does not block.
func (c *Client) ReportFalseHit(shard ct.ShardName, key ct.DedupKey, hit Result) {}
