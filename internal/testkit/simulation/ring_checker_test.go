package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/mirrortail"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// instantLoop is a ring.Environment in which no time passes, so that no timer expires.
type instantLoop struct{ events []func() }

func (*instantLoop) Now() time.Time { return startTime }
func (*instantLoop) Random() uint64 { return 1 }

func (l *instantLoop) After(delay time.Duration, callback func()) {
	if delay == 0 {
		l.events = append(l.events, callback)
	}
}

// inspectRing searches a copy of the first shard's ring, so that it changes no count and no schedule.
func (w *world) inspectRing(hint uint64) (state ring.State, copied *ringtest.Bucket) {
	loop, options := &instantLoop{}, w.limits.Ring
	copied = ringtest.NewBucket(w.now)
	copied.RestoreVolume(w.getRingBucket(shardName).TakeSnapshot())
	network := ringtest.Network{Random: rand.New(rand.NewPCG(0, 0)), Schedule: loop.After}
	options.Signer, options.Store, options.Location, options.Environment = getSigner(), network.Connect(copied, loop.After, nil), ringLocation, loop
	ring.New(options).Find(hint, func(found ring.State, err error) { state = testutil.Must(found, err) })
	for len(loop.events) > 0 {
		event := loop.events[0]
		loop.events = loop.events[1:]
		event()
	}
	return state, copied
}

// checkBucket requires that an intact ring has signed, and that a complete bucket has every entry and issuer of the ring's head.
func (c *checker) checkBucket(signed protocol.Head) {
	w := c.world
	if !c.isBucketIntact || !signed.Mirror.Mode.NeedsPut() {
		return
	}
	state, bucket := w.inspectRing(signed.Mirror.RingHint)
	switch {
	case !state.Head.Covers(signed.TreeHead):
		w.failf("C2: the checkpoint of size %d and timestamp %d was signed before the ring had it", signed.Size, signed.Timestamp)
		return
	case state.CoveredSize > w.mirror.tileSize:
		w.failf("R7: the ring's CoveredSize is %d, but the tiles end at %d", state.CoveredSize, w.mirror.tileSize)
		return
	case !state.IsComplete():
		w.expect(!c.requiresCompleteBucket, "the bucket to stay complete")
		return
	}
	leaves := slices.Clone(c.entries[:state.CoveredSize])
	hasIssuer := map[ct.Fingerprint]bool{}
	for _, leaf := range leaves {
		for fingerprint := range leaf.Fingerprints() {
			hasIssuer[fingerprint] = true
		}
	}
	for len(leaves) < int(state.Head.Size) {
		run, err := mirrortail.ReadRingRun(context.Background(), state, bucket, ct.TreeSize(len(leaves)))
		if err != nil {
			w.failf("R7: the complete bucket lacks entry %d: %v", len(leaves), err)
			return
		}
		for _, issuer := range run.Issuers {
			hasIssuer[ct.NewIssuer(issuer).Fingerprint] = true
		}
		leaves = append(leaves, run.Leaves...)
	}
	var frontier tree.Frontier
	for _, leaf := range leaves {
		for fingerprint := range leaf.Fingerprints() {
			if !hasIssuer[fingerprint] {
				w.failf("R7: the complete bucket lacks the issuer of entry %d", leaf.Index())
			}
		}
		if frontier.Append(0, leaf.Hash()); frontier.Size() == signed.Size && frontier.Root() != signed.Root {
			w.failf("P2: the bucket's entries do not give the signed root at size %d", signed.Size)
		}
	}
	w.expect(frontier.Root() == state.Head.Root, "the bucket's entries to give the ring's root")
}
