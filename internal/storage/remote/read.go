package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/peer"
	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/topology"
)

const (
	// hedgeDelay is the wait for one replica before the next is asked as well.
	hedgeDelay = 50 * time.Millisecond
	// hedgesPerSecond keeps hedging from multiplying the load when all replicas are slow.
	hedgesPerSecond    = 100
	maxPendingAttempts = 4
	readTimeout        = 10 * time.Second
	// slowNodePenalty is how long a node that lost to a hedge is asked after the others.
	slowNodePenalty = 5 * time.Second
	maxSlowNodes    = 64
)

// ReadTile returns the full tile of which tile is a prefix: the stored gzip
// bytes of a data tile, or the hashes of a level 0 or level 1 tile.
func (c *Client) ReadTile(ctx context.Context, logID ct.LogID, tile ct.Tile) ([]byte, error) {
	if tile.Level >= ct.SegmentLevel {
		return nil, fmt.Errorf("segments contain no tiles of level %d", tile.Level)
	}
	id := segment.ID{Log: logID, Index: tile.Start().Segment()}
	readLocal := func(reader *segment.Reader) ([]byte, error) { return reader.ReadTile(tile) }
	return readHedged(ctx, c, id, readLocal, func(ctx context.Context, node storagepb.SegmentsClient) (content []byte, err error) {
		stream, err := node.ReadTile(ctx, &storagepb.ReadTileRequest{
			Segment: storagepb.EncodeID(id), IsData: tile.Kind == ct.DataTile, Level: uint32(tile.Level), Index: tile.Index,
		})
		if err != nil {
			return nil, err
		}
		err = receiveChunks(stream, func(chunk []byte) error {
			switch {
			case content == nil:
				content = chunk
			case len(content)+len(chunk) <= segment.MaxTileBytes:
				content = append(content, chunk...)
			default:
				return fmt.Errorf("%s exceeds %d bytes", tile.Path(), segment.MaxTileBytes)
			}
			return nil
		})
		return content, err
	})
}

// ReadKeys returns the segment's keys within keyRange, sorted by key and index.
func (c *Client) ReadKeys(ctx context.Context, id segment.ID, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	readLocal := func(reader *segment.Reader) ([]segment.IndexedKey, error) { return reader.ReadKeys(keyRange) }
	return readHedged(ctx, c, id, readLocal, func(ctx context.Context, node storagepb.SegmentsClient) ([]segment.IndexedKey, error) {
		response, err := node.ReadKeys(ctx, &storagepb.ReadKeysRequest{
			Segment: storagepb.EncodeID(id), FirstPrefix: uint32(keyRange.First), LastPrefix: uint32(keyRange.Last),
		})
		if err != nil {
			return nil, err
		}
		return storagepb.ParseKeys(response)
	})
}

// readHedged returns the first successful read of segment id. It starts the
// next attempt when one fails, or after hedgeDelay without an answer.
func readHedged[T any](ctx context.Context, c *Client, id segment.ID,
	readLocal func(*segment.Reader) (T, error), readRemote func(context.Context, storagepb.SegmentsClient) (T, error),
) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	candidates := candidateQueue{client: c, id: id}
	replies := make(chan Reply[T], maxPendingAttempts)
	var pending []topology.NodeName // Oldest first.
	startAttempt := func() {
		name, found := candidates.pop(ctx)
		if !found {
			return
		}
		pending = append(pending, name)
		go func() {
			reply := Reply[T]{Node: name}
			if name == c.options.Name && c.options.Disk != nil {
				reply.Err = c.options.Disk.Read(id, func(reader *segment.Reader) (err error) {
					reply.Value, err = readLocal(reader)
					return err
				})
			} else {
				reply.Value, reply.Err = readRemote(ctx, c.connect(name, peer.Read))
			}
			replies <- reply
		}()
	}

	hedgeTicker := time.NewTicker(hedgeDelay)
	defer hedgeTicker.Stop()
	var firstErr error
	for startAttempt(); len(pending) > 0 && ctx.Err() == nil; {
		select {
		case reply := <-replies:
			position := slices.Index(pending, reply.Node)
			if reply.Err == nil {
				for _, name := range pending[:position] {
					c.slowNodes.Add(name, time.Now())
				}
				return reply.Value, nil
			}
			firstErr = cmp.Or(firstErr, fmt.Errorf("node %s: %w", reply.Node, reply.Err))
			pending = slices.Delete(pending, position, position+1)
			c.invalidateLocation(id)
			startAttempt()
		case <-hedgeTicker.C:
			if len(pending) < maxPendingAttempts && c.hedgeLimiter.Allow() {
				startAttempt()
			}
		case <-ctx.Done():
		}
	}
	var zero T
	return zero, fmt.Errorf("%s: %w: %w", id, ErrUnavailable, cmp.Or(ctx.Err(), firstErr, errNoNodes))
}

var errNoNodes = errors.New("no storage node is known")

// candidateQueue yields the nodes to read a segment from, each once. It lists
// them in stages, so that a read pays only for the stages that it reaches.
type candidateQueue struct {
	client           *Client
	id               segment.ID
	stage            searchStage
	hasCatalog       bool
	tried, remaining []topology.NodeName
}

type searchStage int

const (
	localCopy searchStage = iota
	catalogedHolders
	rankedNodes
	exhausted
)

func (q *candidateQueue) pop(ctx context.Context) (name topology.NodeName, found bool) {
	for ; len(q.remaining) == 0; q.stage++ {
		if q.stage == exhausted {
			return "", false
		}
		q.remaining = slices.DeleteFunc(q.listStage(ctx), func(name topology.NodeName) bool { return slices.Contains(q.tried, name) })
	}
	name, q.remaining = q.remaining[0], q.remaining[1:]
	q.tried = append(q.tried, name)
	return name, true
}

// listStage includes nodes marked down, because the table is stale while the
// lock is down.
func (q *candidateQueue) listStage(ctx context.Context) []topology.NodeName {
	c := q.client
	var names []topology.NodeName
	switch q.stage {
	case localCopy:
		if c.options.Disk != nil && c.options.Disk.Holds(q.id) && !c.isSlow(c.options.Name) {
			names = append(names, c.options.Name)
		}
		return names
	case catalogedHolders:
		names, q.hasCatalog = c.locate(ctx, q.id)
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	default:
		if names = c.GetTable().Rank(q.id); q.hasCatalog {
			names = names[:min(len(names), searchWidth)]
		}
	}
	return c.sortByHealth(c.GetTable(), names)
}

// sortByHealth moves the nodes that are down or slow to the end of names.
func (c *Client) sortByHealth(table placement.Table, names []topology.NodeName) []topology.NodeName {
	var healthy, impaired []topology.NodeName
	for _, name := range names {
		if node, found := table.Find(name); found && placement.IsLive(node) && !c.isSlow(name) {
			healthy = append(healthy, name)
		} else {
			impaired = append(impaired, name)
		}
	}
	return append(healthy, impaired...)
}

func (c *Client) isSlow(name topology.NodeName) bool {
	markedAt, found := c.slowNodes.Peek(name)
	return found && time.Since(markedAt) < slowNodePenalty
}
