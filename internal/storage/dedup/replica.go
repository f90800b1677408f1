package dedup

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// retryInterval follows a failure that is unlikely to end at once.
const retryInterval = 500 * time.Millisecond

var errNothingHeld = errors.New("the node holds no partition of the shard")

// replica is one storage node's part of one shard's index.
type replica struct {
	index       *Index
	log         *ct.Log
	logState    *logState
	writeSet    WriteSet
	logger      *slog.Logger
	localSource *source
	// wasServing is the argument of Index.AddShard.
	wasServing bool
	// store is nil while the node holds no partition.
	store atomic.Pointer[keystore.Store]
	// isVerified is set once no unread file from before this boot remains.
	isVerified atomic.Bool
	// readRequested ends the pause before the next read from the write set.
	readRequested chan struct{}
	lookupCount   atomic.Int64
	// buildReaders has maxBuildReaders slots.
	buildReaders *semaphore.Weighted
	// checkMutex admits one checkKey at a time.
	checkMutex sync.Mutex

	mutex sync.Mutex
	state replicaState
	// changed ends when state is next modified.
	changed       context.Context
	signalChange  context.CancelFunc
	formerHolders map[topology.NodeName]formerHolder
}

type replicaState struct {
	// assigned is the set that this node is a target of. held, a superset, adds
	// those that it has not handed over. released is the part of held to delete.
	assigned, held, released keystore.PartitionSet
	// unrecovered may have been lost here, and has not been seen intact since.
	unrecovered keystore.PartitionSet
	// building has a bulk build in progress.
	building keystore.PartitionSet
	// rewriteCount increases when a build or a deletion has moved a watermark. Its only
	// effect is to signal a change of state.
	rewriteCount int

	// hasCheckpoint reports that this boot has read checkpointSize from the write
	// set, or learned that the shard does not exist.
	hasCheckpoint, isCreated bool
	checkpointSize           ct.TreeSize
	// sealedSize is the size below which keys must be read from segments.
	sealedSize ct.TreeSize
	// trustedSizes limit the watermarks in answers, and are MaxTreeSize once the open store's partition is known to be of this log's tree.
	trustedSizes keystore.Watermarks
}

func newReplica(index *Index, log *ct.Log, state *logState) *replica {
	r := &replica{
		index: index, log: log, logState: state, writeSet: index.options.WriteSet, logger: index.options.Logger.With("shard", log.Name),
		state: replicaState{unrecovered: keystore.AllPartitions}, formerHolders: map[topology.NodeName]formerHolder{},
		readRequested: make(chan struct{}, 1), buildReaders: semaphore.NewWeighted(maxBuildReaders),
	}
	r.changed, r.signalChange = context.WithCancel(context.Background())
	return r
}

// getState returns the state and a context that ends at its next change.
func (r *replica) getState() (replicaState, context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state, r.changed
}

func (r *replica) isPresumedNew() bool {
	state, _ := r.getState()
	return r.wasServing && !state.isCreated
}

func (r *replica) updateState(update func(*replicaState)) replicaState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.state
	update(&r.state)
	if r.state != previous {
		r.signalChange()
		r.changed, r.signalChange = context.WithCancel(context.Background())
	}
	return r.state
}

func (r *replica) getWatermarks() keystore.Watermarks {
	if store := r.store.Load(); store != nil {
		return store.Watermarks()
	}
	return keystore.Watermarks{}
}

// getKnownSize returns the largest tree size that this node knows of.
func (r *replica) getKnownSize() ct.TreeSize {
	state, _ := r.getState()
	return r.computeKnownSize(&state, new(r.getWatermarks()))
}

func (r *replica) computeKnownSize(state *replicaState, watermarks *keystore.Watermarks) ct.TreeSize {
	return max(state.checkpointSize, state.sealedSize, r.writeSet.LatestCheckpoint(r.log.Name).Size, slices.Max(watermarks[:]))
}

// listCurrent returns the assigned partitions that have caught up with the log.
func (r *replica) listCurrent() keystore.PartitionSet {
	state, _ := r.getState()
	return r.computeCurrent(&state, new(r.getWatermarks()))
}

func (r *replica) computeCurrent(state *replicaState, watermarks *keystore.Watermarks) keystore.PartitionSet {
	if !state.hasCheckpoint {
		return 0
	}
	minWatermark := max(state.checkpointSize, r.logState.computeMinWatermark(r.computeKnownSize(state, watermarks)))
	return state.assigned & state.listTrusted(state.checkpointSize) & watermarks.AtLeast(minWatermark)
}

// storeLookup is a method of keystore.Store.
type storeLookup func(*keystore.Store, keystore.PartitionSet, []ct.DedupKey) ([]keystore.Match, keystore.Watermarks, error)

// lookup answers from the local store. Without one, every key is a miss at watermark 0.
func (r *replica) lookup(keys []ct.DedupKey, lookupInStore storeLookup) (result answer, err error) {
	state, _ := r.getState()
	if state.hasCheckpoint && !state.isCreated {
		wait.Signal(r.readRequested)
	}
	r.recordLookups(len(keys))
	result.knownSize, result.formerHolders = r.getKnownSize(), r.listFormerHolders()
	store := r.store.Load()
	if store == nil {
		result.matches = make([]keystore.Match, len(keys))
		return result, nil
	}
	result.matches, result.watermarks, err = lookupInStore(store, state.listSearchable(store.Watermarks()), keys)
	result.watermarks = state.limitWatermarks(result.watermarks)
	return result, err
}

// runStores keeps a store open while the node holds partitions, and replaces a corrupt one.
func (r *replica) runStores(ctx context.Context) error {
	options := keystore.Options{
		LogID: r.log.ID, Directory: getStorePath(r.index.options.Directory, r.log.ID), FS: descriptors.WaitingFS{FS: vfs.Default},
		FileCache: r.index.fileCache, WaitForMerge: r.index.newWriteWaiter(mergeWork), Readers: r.index.readers, FlushInterval: flushInterval,
	}
	for ctx.Err() == nil {
		state, changed := r.getState()
		if _, err := os.Stat(options.Directory); err != nil && state.assigned == 0 {
			r.isVerified.Store(true)
			wait.Receive(ctx, changed.Done())
			continue
		}
		err := r.runStore(ctx, options)
		isCorrupt := errors.Is(err, keystore.ErrCorrupt)
		if isCorrupt {
			r.logger.Error("discarding and rebuilding the deduplication store", "error", err)
			r.index.metrics.discardedStores.Inc()
			r.updateState(func(state *replicaState) { state.unrecovered |= state.assigned })
		}
		if isCorrupt || errors.Is(err, errNothingHeld) {
			err = deleteStore(options.Directory)
			r.updateState(func(state *replicaState) { state.held, state.released = state.assigned, 0 })
		}
		if err != nil {
			r.index.options.Fail(err)
			return err
		}
	}
	return nil
}

// runStore opens the store and maintains it until ctx ends, which is not an error.
func (r *replica) runStore(ctx context.Context, options keystore.Options) (err error) {
	store, err := keystore.Open(options)
	if err != nil {
		return err
	}
	// Close returns the store's fault, if it has one.
	defer func() { err = errors.Join(err, store.Close()) }()
	r.store.Store(store)
	defer r.store.Store(nil)
	r.updateState(func(state *replicaState) { state.held |= store.Watermarks().AtLeast(1) })
	defer r.updateState(func(state *replicaState) { state.hasCheckpoint, state.trustedSizes = false, keystore.Watermarks{} })

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(store.Health(), cancel)
	workers.Go(func() { r.followLog(ctx, store) })
	workers.Go(func() { r.checkLastEntries(ctx, store) })
	workers.Go(func() { r.checkHistory(ctx, store) })
	workers.Go(func() { r.verifyStore(ctx, store) })
	return r.maintainPartitions(ctx, store)
}
