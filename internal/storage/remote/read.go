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
	readLocal := func(ctx context.Context, reader *segment.Reader) ([]segment.IndexedKey, error) {
		return c.options.Disk.ReadKeys(ctx, id, reader, keyRange)
	}
	readRemote := func(ctx context.Context, name topology.NodeName) ([]segment.IndexedKey, error) {
		return c.readRemoteKeys(ctx, name, id, keyRange, false)
	}
	return readHedged(ctx, c, id, readLocal, readRemote, func(ctx context.Context) ([]segment.IndexedKey, error) {
		return c.readKeysWithoutCopy(ctx, id, keyRange)
	})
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

// readHedged returns the first successful read of segment id. It lists the nodes
// in stages, so that a read pays only for the stages that it reaches. It calls readLastResort once
// every live node has failed, so a node that is down and silent delays nothing.
func readHedged[T any](ctx context.Context, c *Client, id segment.ID,
	readLocal func(context.Context, *segment.Reader) (T, error), readRemote func(context.Context, topology.NodeName) (T, error),
	readLastResort func(context.Context) (T, error),
) (T, error) {
	lastContext, cancelAll := context.WithCancel(ctx)
	defer cancelAll()
	ctx, cancel := context.WithTimeout(lastContext, readTimeout)
	defer cancel()
	getLastResult := sync.OnceValues(func() (T, error) {
		value, err := readLastResort(lastContext)
		if err == nil {
			cancel()
		}
		return value, err
	})
	hedgeDelay := c.options.Monitor.GetHedgeDelay(monitor.Read)
	state := &search{client: c, id: id, hedgeDelay: hedgeDelay, startLastResort: func() { go func() { _, _ = getLastResult() }() }}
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
		state.addStage(stage, names)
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
	err = fmt.Errorf("%s: %w: %w", id, ErrUnavailable, cmp.Or(ctx.Err(), err))
	if lastContext.Err() != nil {
		return value, err
	}
	value, lastErr := getLastResult()
	switch {
	case lastErr == nil:
		return value, nil
	case errors.Is(lastErr, errNoPage):
		return value, err
	default:
		return value, errors.Join(err, lastErr)
	}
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
	// tried has a key for each topology.NodeName with an attempt, whose value is true once that has failed.
	tried sync.Map
	// startLastResort may be called repeatedly.
	startLastResort func()

	mutex sync.Mutex
	// listed has the nodes of the stages so far, except for a prefix that is down or has failed.
	listed        []topology.NodeName
	isFullyListed bool
}

func (s *search) addStage(stage searchStage, names []topology.NodeName) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listed = append(s.listed, names...)
	s.isFullyListed = s.isFullyListed || stage == rankedNodes
	s.checkExhaustion()
}

func (s *search) addFailure(name topology.NodeName) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tried.Store(name, true)
	s.checkExhaustion()
}

// checkExhaustion needs mutex.
func (s *search) checkExhaustion() {
	for len(s.listed) > 0 {
		if hasFailed, isTried := s.tried.Load(s.listed[0]); (!isTried || !hasFailed.(bool)) && s.client.isLive(s.listed[0]) {
			return
		}
		s.listed = s.listed[1:]
	}
	if s.isFullyListed {
		s.startLastResort()
	}
}

func (c *Client) isLive(name topology.NodeName) bool {
	node, isFound := c.GetTable().Find(name)
	return isFound && placement.IsLive(node)
}

// runAttempt calls read, at most once per node, and records how the node did.
func (s *search) runAttempt(ctx context.Context, name topology.NodeName, read func() error) error {
	if _, isTried := s.tried.LoadOrStore(name, false); isTried {
		return errAlreadyTried
	}
	for s.runningCount.Load() > 0 && !s.client.hedgeLimiter.Allow() {
		if !wait.Sleep(ctx, s.hedgeDelay) {
			return ctx.Err()
		}
	}
	// Asking the next node beside one that is down multiplies no load.
	if s.client.isLive(name) {
		s.runningCount.Add(1)
		defer s.runningCount.Add(-1)
	}
	err := s.client.options.Monitor.MeasureCall(ctx, monitor.Read, name, read)
	if err != nil && ctx.Err() == nil {
		s.firstErr.CompareAndSwap(nil, new(fmt.Errorf("node %s: %w", name, err)))
		s.client.invalidateLocation(s.id)
		s.addFailure(name)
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
	for _, name := range c.options.Monitor.SortSources(monitor.Read, names) {
		if c.isLive(name) {
			live = append(live, name)
		} else {
			down = append(down, name)
		}
	}
	return append(live, down...)
}
