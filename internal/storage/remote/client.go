// Package remote finds, reads and replicates segments across the storage nodes.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// ErrUnavailable reports that no intact copy of a segment could be reached. It
// is transient, and is no proof that the segment does not exist.
var ErrUnavailable = errors.New("no intact copy is reachable")

// Registry is the membership table.
type Registry interface {
	// Nodes returns an immutable snapshot, including down nodes.
	Nodes() []topology.Node
}

// Pool provides connections to other nodes.
type Pool interface {
	Conn(topology.NodeName, peer.Class) grpc.ClientConnInterface
	Link(topology.NodeName, peer.LinkService) *peer.Link
}

// Options configures a Client.
type Options struct {
	Registry Registry
	Pool     Pool
	// Monitor is the node's. Without one, the client has its own.
	Monitor *monitor.Monitor
	// Name and Disk are set on storage nodes, which read their own copies first.
	Name topology.NodeName
	Disk *disk.Disk
	// ReadArchivedTile, unless nil, reads a data tile from the bucket, and verifies it against the copy in Disk.
	ReadArchivedTile func(context.Context, segment.ID, ct.Tile) ([]byte, error)
	// Bucket is nil unless the node can read the mirror's bucket itself.
	Bucket Bucket
}

// Client calls storage nodes. It never uses the lock, and is safe for
// concurrent use.
type Client struct {
	options      Options
	locations    *lru.Cache[segment.ID, location]
	pages        segment.PageReader
	hedgeLimiter *rate.Limiter
	// hasBucket maps a topology.NodeName to TilePage.has_bucket of its last failed read on a link.
	hasBucket sync.Map

	mutex sync.Mutex
	// table is derived from nodes, the last snapshot of the registry.
	nodes []topology.Node
	table placement.Table
}

// NewClient returns a client. It performs no I/O.
func NewClient(options Options) *Client {
	// lru.New fails only for a size below 1.
	locations, _ := lru.New[segment.ID, location](maxCachedGroups)
	if options.Monitor == nil {
		options.Monitor = monitor.New(options.Name, time.Now)
	}
	return &Client{
		options: options, locations: locations, pages: segment.NewPageReader(),
		hedgeLimiter: rate.NewLimiter(hedgesPerSecond, hedgesPerSecond),
	}
}

// GetTable returns the storage nodes, including those that are down.
func (c *Client) GetTable() placement.Table {
	nodes := c.options.Registry.Nodes()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(nodes) != len(c.nodes) || len(nodes) > 0 && &nodes[0] != &c.nodes[0] {
		c.nodes, c.table = nodes, placement.NewTable(nodes)
	}
	return c.table
}

func (c *Client) connect(name topology.NodeName, class peer.Class) storagepb.SegmentsClient {
	return storagepb.NewSegmentsClient(c.options.Pool.Conn(name, class))
}

// Reply is one node's answer to a call that was sent to several.
type Reply[T any] struct {
	Node  topology.NodeName
	Value T
	Err   error
}

// callAll calls the nodes concurrently. A call is abandoned after timeout, or
// within a second of its node being down.
func callAll[T any](ctx context.Context, c *Client, names []topology.NodeName, timeout time.Duration,
	call func(context.Context, storagepb.SegmentsClient) (T, error),
) []Reply[T] {
	replies := make([]Reply[T], len(names))
	var group sync.WaitGroup
	for i, name := range names {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		group.Go(func() {
			defer cancel()
			value, err := call(ctx, c.connect(name, peer.Repair))
			if err != nil {
				err = fmt.Errorf("node %s: %w", name, err)
			}
			replies[i] = Reply[T]{Node: name, Value: value, Err: err}
		})
		group.Go(func() {
			for wait.Sleep(ctx, time.Second) {
				if node, found := c.GetTable().Find(name); found && !placement.IsLive(node) {
					cancel()
				}
			}
		})
	}
	group.Wait()
	return replies
}

// receiveChunks passes each chunk of stream to consume, which must not retain it.
func receiveChunks(stream grpc.ServerStreamingClient[storagepb.Chunk], consume func([]byte) error) error {
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := consume(chunk.GetContent()); err != nil {
			return err
		}
	}
}

// HasReply reports whether one of replies is from node name.
func HasReply[T any](replies []Reply[T], name topology.NodeName) bool {
	return slices.ContainsFunc(replies, func(reply Reply[T]) bool { return reply.Node == name })
}

// JoinErrors combines the errors of replies.
func JoinErrors[T any](replies []Reply[T]) error {
	errs := make([]error, len(replies))
	for i := range replies {
		errs[i] = replies[i].Err
	}
	return errors.Join(errs...)
}
