package simulation

import (
	"cmp"
	"time"

	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/format/ct"
)

const ringLocation = "bucket/prefix"

// getRingBucket returns the keys of a shard's ring. It requires a mirror.
func (w *world) getRingBucket(shard ct.ShardName) *ringtest.Bucket {
	m := w.mirror
	if m.ringBuckets == nil {
		m.ringBuckets = map[ct.ShardName]*ringtest.Bucket{}
	}
	if m.ringBuckets[shard] == nil {
		m.ringBuckets[shard] = ringtest.NewBucket(w.now)
	}
	return m.ringBuckets[shard]
}

// restoreRing returns the first shard's ring to snapshot, and leaves no evidence in the bucket.
func (w *world) restoreRing(snapshot ringtest.Snapshot) {
	w.checker.isBucketIntact = false
	w.getRingBucket(shardName).RestoreVolume(snapshot)
}

// getRingNetwork returns the path to the rings, which at first has no faults.
func (w *world) getRingNetwork() *ringtest.Network {
	if w.ringNetwork == nil {
		w.ringNetwork = &ringtest.Network{Random: w.random, Schedule: w.schedule, MedianLatency: 2 * time.Millisecond}
	}
	return w.ringNetwork
}

func (p *process) OpenRing(shard ct.ShardName) (_ ring.Store, location string) {
	w := p.world
	m := w.mirror
	if m == nil || p.lacksMirror {
		return nil, ""
	}
	isUnreachable := func() bool { return m.isDown || p.isMirrorBlocked }
	return w.getRingNetwork().Connect(w.getRingBucket(shard), p.After, isUnreachable), cmp.Or(p.ringLocation, ringLocation)
}
