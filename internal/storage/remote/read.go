package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// hedgesPerSecond keeps hedging from multiplying the load when all replicas are slow.
	hedgesPerSecond = 100
	readTimeout     = 10 * time.Second
)

// ReadKeys returns the segment's keys within keyRange, sorted by key and index. The bucket is the last source.
func (c *Client) ReadKeys(ctx context.Context, id segment.ID, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	keys, err := c.readKeysFromCopies(ctx, id, keyRange)
	if err == nil || ctx.Err() != nil {
		return keys, err
	}
	keys, bucketErr := c.readKeysWithoutCopy(ctx, id, keyRange)
	if bucketErr == nil {
		return keys, nil
	} else if errors.Is(bucketErr, errNoPage) {
		return nil, err
	}
	return nil, errors.Join(err, bucketErr)
}

func (c *Client) readRemoteKeys(ctx context.Context, name topology.NodeName, id segment.ID, keyRange segment.KeyRange, fromBucket bool) ([]segment.IndexedKey, error) {
	response, err := c.connect(name, peer.Read).ReadKeys(ctx, &storagepb.ReadKeysRequest{
		Segment: storagepb.EncodeID(id), FirstPrefix: uint32(keyRange.First), LastPrefix: uint32(keyRange.Last), FromBucket: fromBucket,
	})
	if err != nil {
		return nil, err
	}
	return storagepb.ParseKeys(response)
}

func (c *Client) readKeysFromCopies(ctx context.Context, id segment.ID, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	readLocal := func(ctx context.Context, reader *segment.Reader) ([]segment.IndexedKey, error) {
		return c.options.Disk.ReadKeys(ctx, id, reader, keyRange)
	}
	return readHedged(ctx, c, id, readLocal, func(ctx context.Context, name topology.NodeName) ([]segment.IndexedKey, error) {
		return c.readRemoteKeys(ctx, name, id, keyRange, false)
	})
}

// readHedged returns the first successful read of segment id. It lists the nodes
// in stages, so that a read pays only for the stages that it reaches.
func readHedged[T any](ctx context.Context, c *Client, id segment.ID,
	readLocal func(context.Context, *segment.Reader) (T, error), readRemote func(context.Context, topology.NodeName) (T, error),
) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	hedgeDelay := c.options.Monitor.GetHedgeDelay(monitor.Read)
	state := &search{client: c, id: id, hedgeDelay: hedgeDelay}
	readNode := func(ctx context.Context, name topology.NodeName) (value T, err error) {
		err = state.runAttempt(ctx, name, func() error {
			if name != c.options.Name || c.options.Disk == nil {
				value, err = readRemote(ctx, name)
				return err
			}
			return c.options.Disk.Read(ctx, id, func(reader *segment.Reader) error {
				value, err = readLocal(ctx, reader)
				return err
			})
		})
		return value, err
	}
	stages := []searchStage{localCopy, catalogedHolders, rankedNodes}
	if c.options.Disk == nil || !c.options.Disk.Holds(id) || c.options.Monitor.GetPenalty(monitor.Read, c.options.Name) > 0 {
		stages = stages[1:]
	}
	value, err := hedge.ReadInline(ctx, stages, hedgeDelay, func(ctx context.Context, stage searchStage) (T, error) {
		names := state.listNodes(ctx, stage)
		if len(names) > 0 && names[0] == c.options.Name {
			return hedge.Read(ctx, names, hedgeDelay, readNode) // A read of the disk can outlast ctx.
		}
		return hedge.ReadInline(ctx, names, hedgeDelay, readNode)
	})
	if err == nil {
		return value, nil
	}
	// The errors of a whole search would name every node of the cluster.
	if firstErr := state.firstErr.Load(); firstErr != nil {
		err = *firstErr
	}
	return value, fmt.Errorf("%s: %w: %w", id, ErrUnavailable, cmp.Or(ctx.Err(), err))
}

type searchStage int

const (
	localCopy searchStage = iota
	catalogedHolders
	rankedNodes
)

var errAlreadyTried = errors.New("node was tried in an earlier stage")

// search is the state that the concurrent attempts of one read share.
type search struct {
	client       *Client
	id           segment.ID
	hedgeDelay   time.Duration
	hasCatalog   atomic.Bool
	runningCount atomic.Int64
	firstErr     atomic.Pointer[error]
	// tried has a key for each topology.NodeName with an attempt.
	tried sync.Map
}

// runAttempt calls read, at most once per node, and records how the node did.
func (s *search) runAttempt(ctx context.Context, name topology.NodeName, read func() error) error {
	if _, isTried := s.tried.LoadOrStore(name, struct{}{}); isTried {
		return errAlreadyTried
	}
	for s.runningCount.Load() > 0 && !s.client.hedgeLimiter.Allow() {
		if !wait.Sleep(ctx, s.hedgeDelay) {
			return ctx.Err()
		}
	}
	s.runningCount.Add(1)
	defer s.runningCount.Add(-1)
	err := s.client.options.Monitor.MeasureCall(ctx, monitor.Read, name, read)
	if err != nil && ctx.Err() == nil {
		s.firstErr.CompareAndSwap(nil, new(fmt.Errorf("node %s: %w", name, err)))
		s.client.invalidateLocation(s.id)
	}
	return err
}

// listNodes includes nodes marked down, because the table is stale while the
// lock is down.
func (s *search) listNodes(ctx context.Context, stage searchStage) []topology.NodeName {
	c := s.client
	switch stage {
	case localCopy:
		return []topology.NodeName{c.options.Name}
	case catalogedHolders:
		names, hasCatalog := c.locateHolders(ctx, s.id)
		s.hasCatalog.Store(hasCatalog)
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		// If all holders are slow, the local copy is the cheapest.
		if position := slices.Index(names, c.options.Name); position > 0 {
			names[0], names[position] = names[position], names[0]
		}
		return c.sortByHealth(names)
	default:
		names := c.GetTable().Rank(s.id)
		if s.hasCatalog.Load() {
			names = slices.Concat(c.listFormerHolders(s.id), names[:min(len(names), searchWidth)])
		}
		return c.sortByHealth(names)
	}
}

// sortByHealth moves the nodes that have a penalty to the end of names, followed by those that are down.
func (c *Client) sortByHealth(names []topology.NodeName) []topology.NodeName {
	var live, down []topology.NodeName
	table := c.GetTable()
	for _, name := range c.options.Monitor.SortSources(monitor.Read, names) {
		if node, found := table.Find(name); found && placement.IsLive(node) {
			live = append(live, name)
		} else {
			down = append(down, name)
		}
	}
	return append(live, down...)
}
