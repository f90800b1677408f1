package evidence

import (
	"context"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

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

// keepRingConnectionsOpen prepares this node for a takeover in synchronous mode, until ctx ends.
func (s *Service) keepRingConnectionsOpen(ctx context.Context) {
	if s.options.Sources.WaitsForMirror() && len(s.options.Signers) > 0 {
		s.bucket.OpenRing(s.options.Signers[0].Name).KeepConnectionsOpen(ctx)
	}
}
