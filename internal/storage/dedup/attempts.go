package dedup

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// The costs of asking a replica, to which its penalty is added.
const (
	costLocal time.Duration = 2 * iota
	costSameZone
	costOtherZone
	costFormerHolder
	costOutsideCover time.Duration = 1
	costDown                       = 2 * monitor.MaxPenalty
)

// lookup is the state of one Lookup call.
type lookup struct {
	index   *Index
	log     *logState
	route   *route
	keys    []ct.DedupKey
	results []Result
	// knownSize is the largest tree size that this node or a replica knows of.
	knownSize ct.TreeSize
	// age counts ticks, so that a pause of this process does not end the lookup.
	age time.Duration
	// attempts is in the order of starting.
	attempts []*attempt
	// progress is signaled when an attempt fails, when firstPendingCount reaches 0, and when an attempt
	// finishes that followed the first ones. So a lookup whose first replicas all answer wakes once.
	progress          chan struct{}
	firstPendingCount atomic.Int32
	lastErr           error
}

// attempt asks one replica for the keys of some partitions. finishAttempt publishes answer
// and err through hasAnswer. isFinished is set once they are merged.
type attempt struct {
	source     *source
	partitions keystore.PartitionSet
	// hedgeAge is the age of the lookup from which another replica may be asked too.
	hedgeAge            time.Duration
	isFirst, isFinished bool
	hasAnswer           atomic.Bool
	answer              answer
	err                 error
}

// listUnresolved returns the partitions of the keys that have neither a hit nor a recent miss.
func (l *lookup) listUnresolved() (partitions keystore.PartitionSet) {
	minWatermark := l.log.computeMinWatermark(l.knownSize)
	for i, result := range l.results {
		if result.source == nil || !result.Found && result.Watermark < minWatermark {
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
		if !a.isFinished && (l.age < a.hedgeAge || a.source.getPenalty() == 0 && !l.claimHedge()) {
			partitions &^= a.partitions
		}
	}
	return partitions
}

func (l *lookup) claimHedge() bool {
	return l.index.hedgingLookup.CompareAndSwap(nil, l) || l.index.hedgingLookup.Load() == l
}

// startAttempts asks the next replica of each of partitions, with one call per node.
func (l *lookup) startAttempts(partitions keystore.PartitionSet) {
	var started []*attempt
	for partition := range partitions.All() {
		next := l.chooseSource(partition)
		if i := slices.IndexFunc(started, func(a *attempt) bool { return a.source == next }); i >= 0 {
			started[i].partitions |= partition.Set()
		} else if next != nil {
			started = append(started, &attempt{source: next, partitions: partition.Set(), hedgeAge: l.age + next.getHedgeDelay(), isFirst: len(l.attempts) == 0})
		}
	}
	if len(l.attempts) > 0 {
		l.index.metrics.extraAttempts.Add(float64(len(started)))
	} else {
		l.firstPendingCount.Store(int32(len(started)))
	}
	l.attempts = append(l.attempts, started...)
	var local *attempt
	var keys []ct.DedupKey
	links := make([]*peer.Link, 0, keystore.PartitionCount)
	for _, a := range started {
		if a.source.local != nil {
			local = a
			continue
		}
		keys = l.selectKeys(keys, a.partitions)
		links = append(links, a.source.queueLookup(keys, func(result answer, err error) { l.finishAttempt(a, result, err) }))
	}
	l.index.flusher.scheduleFlush(links)
	if local != nil {
		l.askLocalReplica(local, l.selectKeys(keys, local.partitions))
	}
}

// selectKeys returns the keys of partitions, in buffer unless that is nil.
func (l *lookup) selectKeys(buffer []ct.DedupKey, partitions keystore.PartitionSet) []ct.DedupKey {
	selected := slices.Grow(buffer[:0], len(l.keys))
	for i := range l.keys {
		if partitions.Contains(keystore.PartitionOf(l.keys[i])) {
			selected = append(selected, l.keys[i])
		}
	}
	return selected
}

// askLocalReplica starts a goroutine only if it must wait for the disk.
func (l *lookup) askLocalReplica(a *attempt, keys []ct.DedupKey) {
	if result, err := a.source.local.lookup(keys, (*keystore.Store).LookupCached); err == nil {
		l.finishAttempt(a, result, nil)
		return
	}
	go func() {
		result, err := a.source.local.lookup(keys, (*keystore.Store).Lookup)
		l.finishAttempt(a, result, err)
	}()
}

// finishAttempt may be called on any goroutine, also after the lookup has ended.
func (l *lookup) finishAttempt(a *attempt, result answer, err error) {
	a.answer, a.err = result, err
	a.hasAnswer.Store(true)
	if !a.isFirst || l.firstPendingCount.Add(-1) == 0 || err != nil {
		wait.Signal(l.progress)
	}
}

func (l *lookup) mergeFinishedAttempts() {
	for _, a := range l.attempts {
		if !a.isFinished && a.hasAnswer.Load() {
			l.mergeAttempt(a)
		}
	}
}

// chooseSource returns the cheapest replica that has not been asked for partition, or nil.
func (l *lookup) chooseSource(partition keystore.Partition) (best *source) {
	if first := l.route.sources[partition]; first != nil && len(l.attempts) == 0 && first.getPenalty() == 0 {
		return first
	}
	var bestCost time.Duration
	considerNode := func(name topology.NodeName, cost time.Duration) {
		if !l.route.cover[name] {
			cost += costOutsideCover
		}
		candidate := l.index.getSource(l.log.id, name)
		wasAsked := func(a *attempt) bool { return a.source == candidate && a.partitions.Contains(partition) }
		if cost += candidate.getPenalty(); (best == nil || cost < bestCost) && !slices.ContainsFunc(l.attempts, wasAsked) {
			best, bestCost = candidate, cost
		}
	}
	for _, node := range l.route.shard[partition].Targets {
		considerNode(node.Name, l.index.getCost(node))
	}
	for _, node := range l.route.shard[partition].Replaced {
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
