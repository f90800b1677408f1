package load

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/testkit/history"
)

const (
	recentPoolSize = 1 << 12
	oldPoolSize    = 1 << 15
	maxLookahead   = 1 << 15
	// DER[corruptionStart:corruptionEnd] lies within the serial number of a testca leaf.
	corruptionStart = 20
	corruptionEnd   = corruptionStart + 8
)

// harmonicNumbers[i] is the sum of 1/k for k from 1 to i+1.
var harmonicNumbers = sync.OnceValue(func() []float64 {
	sums, sum := make([]float64, oldPoolSize), 0.0
	for i := range sums {
		sum += 1 / float64(i+1)
		sums[i] = sum
	}
	return sums
})

// drawZipf returns a rank below count with probability proportional to
// 1/(rank+1). rand.Zipf does not support the exponent 1.
func drawZipf(random *rand.Rand, count int) int {
	sums := harmonicNumbers()[:min(count, oldPoolSize)]
	return sort.SearchFloat64s(sums, random.Float64()*sums[len(sums)-1])
}

// submission is one leaf to be submitted until it has a final response.
type submission struct {
	leaf          *leaf
	class         history.Class
	firstEndpoint int
	instance      int
	scheduled     time.Duration
}

// workload draws submissions. It is safe for concurrent use.
type workload struct {
	options *Options
	weights weights
	leaves  chan *leaf // closed when the supply ends

	mutex  sync.Mutex
	random *rand.Rand
	// recent is a ring of the latest leaves, pending ones included, and old is a
	// uniform sample of all leafCount leaves.
	recent    []*leaf
	old       []*leaf
	leafCount int
	starved   time.Duration
	exhausted bool
}

// startWorkload starts the supply of leaves and waits until it is ahead of the schedule.
func (r *run) startWorkload(ctx context.Context, group *errgroup.Group) *workload {
	lookahead := int(r.options.Rate * (1 - r.options.DuplicateShare - r.options.InvalidShare))
	if r.options.Connections > 0 {
		lookahead = 2 * r.options.Connections
	}
	w := &workload{
		options: &r.options,
		weights: r.submitWeights,
		leaves:  make(chan *leaf, max(min(lookahead, r.options.scaleLeafCount(maxLookahead)), 64)),
		recent:  make([]*leaf, r.options.scaleLeafCount(recentPoolSize)),
		old:     make([]*leaf, 0, r.options.scaleLeafCount(oldPoolSize)),
		random:  rand.New(rand.NewPCG(r.options.Seed, 1)),
	}
	if !r.options.hasSubmissions() {
		return w
	}
	filled, signalFilled := context.WithCancel(ctx)
	defer signalFilled()
	emit := func(next *leaf) error {
		select {
		case w.leaves <- next:
		case <-ctx.Done():
		}
		if len(w.leaves) == cap(w.leaves) {
			signalFilled()
		}
		return ctx.Err()
	}
	group.Go(func() (err error) {
		defer close(w.leaves)
		if r.options.CorpusFile != "" {
			err = r.readCorpus(emit)
		} else {
			err = r.generateLeaves(ctx, math.MaxInt64, emit)
		}
		if err != nil && !errors.Is(err, ctx.Err()) {
			return err // ends ctx
		}
		signalFilled()
		return nil
	})
	<-filled.Done()
	return w
}

// drawSubmission returns nil once the supply of leaves has ended.
func (w *workload) drawSubmission(ctx context.Context) *submission {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	result := &submission{firstEndpoint: w.weights.drawEndpoint(w.random.IntN)}
	if w.options.Instances > 0 {
		result.instance = w.random.IntN(w.options.Instances)
	}
	switch choice := w.random.Float64(); {
	case w.leafCount > 0 && choice < w.options.DuplicateShare:
		result.leaf, result.class = w.drawEarlierLeaf(), history.ClassDuplicate
	case w.leafCount > 0 && choice < w.options.DuplicateShare+w.options.InvalidShare:
		result.leaf, result.class = w.corruptLeaf(*w.drawEarlierLeaf()), history.ClassInvalid
	default:
		if result.leaf = w.takeNewLeaf(); result.leaf == nil {
			w.exhausted = w.exhausted || ctx.Err() == nil && w.options.CorpusFile != ""
			return nil
		}
		result.class = result.leaf.Class
	}
	return result
}

func (w *workload) takeNewLeaf() *leaf {
	var next *leaf
	select {
	case next = <-w.leaves:
	default:
		start := time.Now()
		next = <-w.leaves
		w.starved += time.Since(start)
	}
	if next == nil {
		return nil
	}
	w.recent[w.leafCount%len(w.recent)] = next
	w.leafCount++
	if len(w.old) < cap(w.old) {
		w.old = append(w.old, next)
	} else if index := w.random.IntN(w.leafCount); index < cap(w.old) {
		w.old[index] = next
	}
	return next
}

func (w *workload) drawEarlierLeaf() *leaf {
	if w.random.IntN(2) == 0 {
		return w.old[drawZipf(w.random, len(w.old))]
	}
	age := drawZipf(w.random, min(w.leafCount, len(w.recent)))
	return w.recent[(w.leafCount-1-age)%len(w.recent)]
}

// corruptLeaf mostly invalidates the signature, which is the most expensive fault
// for a log to find, and otherwise truncates the DER. It changes the signed content,
// because a precertificate that differs only in its signature is a duplicate.
func (w *workload) corruptLeaf(corrupted leaf) *leaf {
	corrupted.Key, corrupted.ChainDigest = nil, nil
	corrupted.DER = slices.Clone(corrupted.DER)
	if w.random.IntN(4) > 0 {
		serial := corrupted.DER[corruptionStart:corruptionEnd]
		binary.BigEndian.PutUint64(serial, binary.BigEndian.Uint64(serial)^(w.random.Uint64()|1))
	} else {
		corrupted.DER = corrupted.DER[:len(corrupted.DER)-1]
	}
	return &corrupted
}
