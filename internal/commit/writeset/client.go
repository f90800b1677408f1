// Package writeset reaches a shard's write set from any node: checkpoint reads
// from a majority, and reads of the published, unsealed tail from one member.
// Reads need the lock only to find a write set that is unknown or has changed.
package writeset

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/format/ct"
)

var (
	// ErrSealed reports entries that must be read from their segment.
	ErrSealed = replica.ErrSealed
	// ErrNotFound reports an issuer that no published entry refers to.
	ErrNotFound = errors.New("issuer not found")
	// ErrNotCreated reports a configured shard that neither the lock nor f+1 or more sampled storage
	// hosts know. Only ProveAbsence excludes that the others hold it.
	ErrNotCreated = errors.New("shard is not created")
)

// Lock reads lock records.
type Lock interface {
	Get(ctx context.Context, id ct.LogID) ([]byte, error)
}

// Options configures a Client.
type Options struct {
	Transport Transport
	Logs      []*ct.Log
	// Lock may be nil in an operator's tool, which then asks the storage nodes.
	Lock Lock
	// GetRelayedRecord, unless nil, returns without I/O a lock record of any age, or nil.
	GetRelayedRecord func(ct.LogID) []byte
	Nodes            func() []topology.Node
	// Monitor ranks the sources of tiles. If it is nil, the client has its own.
	Monitor *monitor.Monitor
	// Zone is that of this node, in which it chooses relays.
	Zone string
	// WriteSetSize is 2f+1, according to the configuration.
	WriteSetSize int
	// IsLockNode means that this node is one of the few that prove absences for the others.
	IsLockNode bool
}

// Client is safe for concurrent use.
type Client struct {
	options            Options
	shards             table.Table[ct.ShardName, *shard]
	tiles              *tileServer
	promises           promiseWatcher
	sampleSeed         maphash.Seed
	queryingShardCount atomic.Int64
}

type shard struct {
	*Options
	log *ct.Log
	// local is nil on a node without the storage role.
	local *replica.Replica
	// sampleSeed and queryingShardCount are the same for all shards of a client.
	sampleSeed         maphash.Seed
	queryingShardCount *atomic.Int64
	// wasProvenAbsent is set by ProveAbsence.
	wasProvenAbsent atomic.Bool
	// hasForked is set once the lock's record has a ForkReason.
	hasForked atomic.Bool
	// keyEnd is the index after the last key that was read.
	keyEnd atomic.Uint64
	// issuerVerification limits the scans that requests for issuers can cause.
	issuerVerification rate.Sometimes

	mutex sync.Mutex
	// last is the most recent query that has finished.
	last queryResult
	// next is the query that callers wait for; it has not started yet.
	next       *query
	isQuerying bool
	// lockHead is that of the last lock record read, if the shard was created.
	lockHead protocol.Head
	// finalHead is a committed head that is frozen or retired, if one was seen.
	finalHead protocol.Head
	// settingsHead is the latest head that any query has seen.
	settingsHead protocol.Head
}

// NewClient returns a client for options.Logs.
func NewClient(options Options) *Client {
	if options.Monitor == nil {
		options.Monitor = monitor.New("", time.Now)
	}
	c := &Client{options: options, sampleSeed: maphash.MakeSeed()}
	c.tiles = newTileServer(&c.shards, c.readPage)
	c.promises = promiseWatcher{transport: options.Transport, watches: map[topology.NodeName]*promiseWatch{}}
	for _, log := range options.Logs {
		c.AddShard(log)
	}
	return c
}

// AddShard adds to Options.Logs. Transport.Replicas, if set, must have the shard.
func (c *Client) AddShard(log *ct.Log) {
	s := &shard{
		Options: &c.options, log: log, sampleSeed: c.sampleSeed, queryingShardCount: &c.queryingShardCount,
		issuerVerification: rate.Sometimes{Interval: time.Minute},
	}
	if replicas := c.options.Transport.Replicas; replicas != nil {
		s.local = replicas.Get(log.Name)
	}
	c.shards.Add(log.Name, s)
}

// RemoveShard makes later reads of the shard fail.
func (c *Client) RemoveShard(name ct.ShardName) { c.shards.Remove(name) }

func (c *Client) findShard(name ct.ShardName) (*shard, error) {
	if s := c.shards.Find(name); s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("shard %q is not configured", name)
}

// Description is a shard's state according to a majority of its write set.
type Description struct {
	// Sequencer owns the highest Epoch promised, and may still be taking over.
	Sequencer topology.NodeName
	Epoch     protocol.EpochCounter
	// HeartbeatAge is the lowest among the members that hold the tail of Epoch.
	HeartbeatAge time.Duration
	// NextWriteSet is set while the write set changes.
	WriteSet, NextWriteSet protocol.WriteSet
	// Frozen says that Checkpoint has the final tree. A retired shard is also frozen.
	Frozen, Retired bool
	Checkpoint      ct.Checkpoint
	// Head is unauthenticated. It is no earlier than any head that was durable before the call.
	Head protocol.Head
}

// GetCommitTimestamp returns the time of the last commit, which a pinned checkpoint does not show.
func (d Description) GetCommitTimestamp() ct.Timestamp {
	if d.Head.IsPinned() {
		return d.Head.Timestamp
	}
	return d.Checkpoint.Timestamp
}

// Describe queries a majority of the write set. With an error it still returns
// what the members that answered know, apart from the checkpoint and the head.
func (c *Client) Describe(ctx context.Context, name ct.ShardName) (Description, error) {
	s, err := c.findShard(name)
	if err != nil {
		return Description{}, err
	}
	result := s.awaitQuery(ctx)
	if result.head.Lifecycle > s.getFinalHead().Lifecycle {
		s.readFinalHead(ctx)
	}
	description := Description{WriteSet: result.head.Membership.Current, NextWriteSet: result.head.Membership.Next}
	if final := s.getFinalHead(); final.Exists() && (result.err != nil || result.checkpoint.Root == final.Root) {
		description.Frozen, description.Retired = true, final.Lifecycle == protocol.Retired
	}
	highest := findHighestPromise(protocol.Epoch{}, result.reports)
	description.Sequencer, description.Epoch = highest.Owner, highest.Counter
	description.HeartbeatAge = math.MaxInt64
	for _, report := range result.reports {
		if report.Head.Epoch.Counter == description.Epoch {
			description.HeartbeatAge = min(description.HeartbeatAge, report.HeartbeatAge)
		}
	}
	if result.err == nil {
		description.Checkpoint, description.Head = result.checkpoint, result.head
	}
	return description, result.err
}

// ReadCheckpoint returns a checkpoint that covers every receipt and every result
// of ReadCheckpoint, on any node, from before the call.
func (c *Client) ReadCheckpoint(ctx context.Context, name ct.ShardName) (ct.Checkpoint, error) {
	return c.ReadCheckpointForSize(ctx, name, 0)
}

// ReadCheckpointForSize is like ReadCheckpoint, but a result below size also proves that no
// tree of that size was committed before the call. It waits while one is accepted but unpublished,
// because other nodes serve its entries as soon as they know of the commit.
func (c *Client) ReadCheckpointForSize(ctx context.Context, name ct.ShardName, size ct.TreeSize) (ct.Checkpoint, error) {
	s, err := c.findShard(name)
	if err != nil {
		return ct.Checkpoint{}, err
	}
	for {
		if result := s.awaitQuery(ctx); result.err != nil {
			return ct.Checkpoint{}, result.err
		} else if size <= result.checkpoint.Size || size > result.head.Size {
			return result.checkpoint, nil
		}
	}
}

// LatestCheckpoint returns the newest checkpoint seen on this node, without I/O.
// It is zero if there is none.
func (c *Client) LatestCheckpoint(name ct.ShardName) ct.Checkpoint {
	s := c.shards.Get(name)
	if s == nil {
		return ct.Checkpoint{}
	}
	latest := s.getLastResult().checkpoint
	if s.local != nil {
		if published := s.local.Checkpoint(); published.Timestamp > latest.Timestamp {
			return published
		}
	}
	return latest
}
