package evidence

import (
	"context"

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
func (s *Service) GetMirroredSize(name ct.ShardName) (_ ct.TreeSize, isKnown bool) {
	if target := s.shards.Get(name).mirror; target != nil {
		return target.GetMirroredSize()
	}
	return 0, false
}
