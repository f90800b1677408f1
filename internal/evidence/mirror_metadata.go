package evidence

import (
	"context"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// metadataVersion is the part of a head on which the metadata file depends.
type metadataVersion struct {
	lifecycle protocol.Lifecycle
	settings  protocol.Settings
}

// publishMetadata writes the metadata file unless the mirror has that of head. The mirror
// must have the tree of head, so that it serves any final tree that the file states.
func (s *Service) publishMetadata(ctx context.Context, state *shard, head protocol.Head) error {
	if head.Lifecycle != head.CommittedLifecycle {
		return nil // A takeover may discard the freeze.
	}
	version := metadataVersion{head.Lifecycle, head.Settings}
	if mirrored := state.mirroredMetadata.Load(); mirrored != nil && *mirrored == version {
		return nil
	}
	content, err := s.options.BuildMetadata(ctx, state.signer.Name, head)
	if err == nil {
		err = state.mirror.WriteMetadata(ctx, content)
	}
	if err == nil {
		state.mirroredMetadata.Store(&version)
	}
	return err
}
