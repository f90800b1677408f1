package evidence

import (
	"context"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

// keepAliveInterval is shorter than the time after which services close an idle connection.
const keepAliveInterval = 15 * time.Second

// OpenRing returns the keys of a shard's ring, and the bucket's name and prefix. The store is nil without a mirror.
func (s *Service) OpenRing(name ct.ShardName) (_ ring.BlockingStore, location string) {
	if s.bucket == nil {
		return nil, ""
	}
	store := s.bucket.OpenRing(name)
	return store, store.GetLocation()
}

// ReadMirrorTail implements machine.Environment.ReadMirrorTail.
func (s *Service) ReadMirrorTail(ctx context.Context, name ct.ShardName, state ring.State, read *protocolpb.ReadTail) (*protocolpb.Chunk, error) {
	return s.shards.Get(name).mirror.ReadTail(ctx, state, read)
}

// keepRingConnectionsOpen calls openConnections while this node is a standby of any shard, until ctx ends.
// The other sequencer nodes do not, so the bucket's connections and requests do not grow with the cluster.
func (s *Service) keepRingConnectionsOpen(ctx context.Context, openConnections func(context.Context)) {
	isStandby := func(state *shard) bool { return s.options.IsStandby(state.signer.Name) }
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		delay = publishInterval
		if slices.ContainsFunc(s.shards.List(), isStandby) {
			openConnections(ctx)
			delay = keepAliveInterval
		}
	}
}
