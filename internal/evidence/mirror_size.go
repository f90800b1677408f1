package evidence

import (
	"context"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ReadMirrorSize returns the number of a shard's entries that the mirror serves.
// hasMirror is false if this node does not mirror the shard.
func (s *Service) ReadMirrorSize(ctx context.Context, name ct.ShardName) (size ct.TreeSize, hasMirror bool, _ error) {
	state := s.shards.Find(name)
	if state == nil || state.mirror == nil {
		return 0, false, nil
	}
	evidence, err := state.mirror.ReadEvidence(ctx)
	return evidence.Complete.Size, true, err
}

// GetMirroredSize implements machine.Environment.GetMirroredSize.
func (s *Service) GetMirroredSize(name ct.ShardName, epoch protocol.Epoch) (_ ct.TreeSize, isKnown bool) {
	state := s.shards.Get(name)
	if uploadEpoch := state.uploadEpoch.Load(); uploadEpoch == nil || *uploadEpoch != epoch {
		return 0, false
	}
	return state.mirror.GetMirroredSize()
}

// enterUploadEpoch precedes each upload. publishShard can miss another node's term, which has changed the bucket.
func (state *shard) enterUploadEpoch(epoch protocol.Epoch) {
	if previous := state.uploadEpoch.Load(); previous == nil || *previous != epoch {
		state.mirror.ForgetState()
		state.uploadEpoch.Store(&epoch)
	}
}
