package dedup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/assignment"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// lookupTickInterval is the hedge delay of the local disk, and the resolution of the other delays.
	lookupTickInterval = 25 * time.Millisecond
	// remoteHedgeDelay is longer, since a hedge usually costs a TLS handshake.
	remoteHedgeDelay = 200 * time.Millisecond
	// lookupTimeout leaves a submission time for a second attempt.
	lookupTimeout = 700 * time.Millisecond
	maxLookupKeys = 1 << 16
)

// The costs of asking a replica, to which its remaining demotion is added.
const (
	costLocal time.Duration = 2 * iota
	costSameZone
	costOtherZone
	costFormerHolder
	costOutsideCover time.Duration = 1
	costDown                       = 2 * demotionDuration
)

// ErrUnavailable reports that no replica answered. It is transient.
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

	source *source
}

// Lookup returns one Result for each key. If no replica of a key's partition is
// both reachable and current, its Result has the highest watermark found, possibly
// 0, and the other keys are unaffected. Any error is retryable.
func (x *Index) Lookup(ctx context.Context, shard ct.ShardName, keys []ct.DedupKey) ([]Result, error) {
	logID, err := x.findLogID(shard)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	started := time.Now()
	defer func() { x.metrics.lookupSeconds.Observe(time.Since(started).Seconds()) }()
	if results := x.LookupInMemory(shard, keys); results != nil {
		return results, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &lookup{
		index: x, logID: logID, shard: x.assignments.Get(logID), cover: x.getCover(), keys: keys, results: make([]Result, len(keys)),
		knownSize: x.options.WriteSet.LatestCheckpoint(shard).Size, finished: make(chan *attempt),
	}
	ticker := time.NewTicker(lookupTickInterval)
	defer ticker.Stop()
	defer x.hedgingLookup.CompareAndSwap(l, nil)

	for l.age < lookupTimeout {
		unresolved := l.listUnresolved()
		if unresolved == 0 {
			l.demoteOvertaken()
			break
		}
		l.startAttempts(ctx, unresolved&^l.listPending())
		if unresolved&l.listPending() == 0 {
			break
		}
		select {
		case finished := <-l.finished:
			l.mergeAttempt(finished)
		case <-ticker.C:
			l.age += lookupTickInterval
			l.startAttempts(ctx, unresolved&l.listHedgeable())
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
	if !slices.ContainsFunc(l.results, func(result Result) bool { return result.source != nil }) {
		return nil, errors.Join(ErrUnavailable, l.lastErr)
	}
	return l.results, nil
}

// LookupInMemory returns nil unless the local replica is current and can answer
// without waiting for its disk. Such a lookup needs no hedge, and so no goroutine or timer.
func (x *Index) LookupInMemory(shard ct.ShardName, keys []ct.DedupKey) []Result {
	logID := x.logIDs[shard]
	r := x.replicas[logID]
	if r == nil {
		return nil
	}
	local, store, current := r.localSource, r.store.Load(), r.listCurrent()
	isElsewhere := func(key ct.DedupKey) bool { return !current.Contains(keystore.PartitionOf(key)) }
	state, _ := r.getState()
	if !state.isCreated || store == nil || local.getDemotion() > 0 || slices.ContainsFunc(keys, isElsewhere) {
		return nil
	}
	matches, watermarks, err := store.LookupCached(keys)
	if err != nil {
		return nil
	}
	r.recordLookups(len(keys))
	watermarks = state.limitWatermarks(watermarks)
	results := make([]Result, len(keys))
	for i, match := range matches {
		results[i] = newResult(match, watermarks[keystore.PartitionOf(keys[i])], local)
	}
	return results
}

func newResult(match keystore.Match, watermark ct.TreeSize, origin *source) Result {
	return Result{Found: match.Found, Index: match.Index, Timestamp: match.Timestamp, Watermark: watermark, source: origin}
}

// lookup is the state of one Lookup call.
type lookup struct {
	index   *Index
	logID   ct.LogID
	shard   *assignment.Shard
	cover   assignment.Cover
	keys    []ct.DedupKey
	results []Result
	// knownSize is the largest tree size that this node or a replica knows of.
	knownSize ct.TreeSize
	// age counts ticks, so that a pause of this process does not end the lookup.
	age time.Duration
	// attempts is in the order of starting.
	attempts []*attempt
	finished chan *attempt
	lastErr  error
}

// attempt asks one replica for the keys of some partitions. Its goroutine owns
// answer and err until isFinished.
type attempt struct {
	source     *source
	partitions keystore.PartitionSet
	// hedgeAge is the age of the lookup from which another replica may be asked too.
	hedgeAge   time.Duration
	isFinished bool
	answer     answer
	err        error
}

// listUnresolved returns the partitions of the keys that have neither a hit nor a recent miss.
func (l *lookup) listUnresolved() (partitions keystore.PartitionSet) {
	for i, result := range l.results {
		if result.source == nil || !result.Found && result.Watermark < subtractMaxLag(l.knownSize) {
			partitions |= keystore.PartitionOf(l.keys[i]).Set()
		}
	}
	return partitions
}

func (l *lookup) listPending() (partitions keystore.PartitionSet) {
	for _, a := range l.attempts {
		if !a.isFinished {
			partitions |= a.partitions
		}
	}
	return partitions
}

// listHedgeable returns the partitions that may get a further attempt. Only one lookup at a time tests whether
// another replica is faster, and the others follow its demotions. When all replicas are slow, hedges so become rarer.
func (l *lookup) listHedgeable() keystore.PartitionSet {
	partitions := keystore.AllPartitions
	for _, a := range l.attempts {
		if !a.isFinished && (l.age < a.hedgeAge || a.source.getDemotion() == 0 && !l.claimHedge()) {
			partitions &^= a.partitions
		}
	}
	return partitions
}

func (l *lookup) claimHedge() bool {
	return l.index.hedgingLookup.CompareAndSwap(nil, l) || l.index.hedgingLookup.Load() == l
}

// startAttempts asks the next replica of each of partitions, with one call per node.
func (l *lookup) startAttempts(ctx context.Context, partitions keystore.PartitionSet) {
	var started []*attempt
	for partition := range partitions.All() {
		next := l.chooseSource(partition)
		if i := slices.IndexFunc(started, func(a *attempt) bool { return a.source == next }); i >= 0 {
			started[i].partitions |= partition.Set()
		} else if next != nil {
			started = append(started, &attempt{source: next, partitions: partition.Set(), hedgeAge: l.age + next.getHedgeDelay()})
		}
	}
	if len(l.attempts) > 0 {
		l.index.metrics.extraAttempts.Add(float64(len(started)))
	}
	l.attempts = append(l.attempts, started...)
	for _, a := range started {
		keys := slices.DeleteFunc(slices.Clone(l.keys), func(key ct.DedupKey) bool { return !a.partitions.Contains(keystore.PartitionOf(key)) })
		go func() {
			a.answer, a.err = a.source.lookup(ctx, keys)
			select {
			case l.finished <- a:
			case <-ctx.Done():
			}
		}()
	}
}

// chooseSource returns the cheapest replica that has not been asked for partition, or nil.
func (l *lookup) chooseSource(partition keystore.Partition) (best *source) {
	var bestCost time.Duration
	considerNode := func(name topology.NodeName, cost time.Duration) {
		if !l.cover[name] {
			cost += costOutsideCover
		}
		candidate := l.index.getSource(l.logID, name)
		wasAsked := func(a *attempt) bool { return a.source == candidate && a.partitions.Contains(partition) }
		if cost += candidate.getDemotion(); (best == nil || cost < bestCost) && !slices.ContainsFunc(l.attempts, wasAsked) {
			best, bestCost = candidate, cost
		}
	}
	for _, node := range l.shard[partition].Targets {
		considerNode(node.Name, l.index.getCost(node))
	}
	for _, node := range l.shard[partition].Replaced {
		considerNode(node.Name, costFormerHolder+l.index.getCost(node))
	}
	for _, a := range l.attempts {
		if !a.isFinished {
			continue
		}
		for name, partitions := range a.answer.formerHolders {
			if keystore.PartitionSet(partitions).Contains(partition) {
				considerNode(topology.NodeName(name), costFormerHolder)
			}
		}
	}
	return best
}

func (x *Index) getCost(node topology.Node) time.Duration {
	switch {
	case node.Name == x.options.Name:
		return costLocal
	case node.State == topology.StateDown:
		return costDown
	case node.Zone == x.options.Zone:
		return costSameZone
	}
	return costOtherZone
}

// mergeAttempt keeps, for each key, the first hit or else the miss with the highest watermark.
func (l *lookup) mergeAttempt(a *attempt) {
	a.isFinished = true
	if a.err != nil {
		a.source.demote()
		l.lastErr = fmt.Errorf("node %s: %w", a.source.name, a.err)
		return
	}
	l.knownSize = max(l.knownSize, a.answer.knownSize)
	matches := a.answer.matches
	for i, key := range l.keys {
		partition := keystore.PartitionOf(key)
		if !a.partitions.Contains(partition) {
			continue
		}
		match, watermark := matches[0], a.answer.watermarks[partition]
		matches = matches[1:]
		if best := l.results[i]; !best.Found && (match.Found || watermark >= best.Watermark) {
			l.results[i] = newResult(match, watermark, a.source)
		}
	}
}

// demoteOvertaken demotes the replicas that were slower than one asked after
// them. A delay that affects all replicas demotes none.
func (l *lookup) demoteOvertaken() {
	for i, earlier := range l.attempts {
		hasOvertaken := func(later *attempt) bool {
			return later.isFinished && later.err == nil && later.partitions&earlier.partitions != 0
		}
		if !earlier.isFinished && slices.ContainsFunc(l.attempts[i+1:], hasOvertaken) {
			earlier.source.demote()
		}
	}
}
