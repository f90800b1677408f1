package submit

import (
	"cmp"
	"context"
	"time"

	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// getPolicy returns the shard's replicated requirements, so that every node gives the same answer.
func (h *Handler) getPolicy(ctx context.Context, shard *shardState) (chain.Policy, error) {
	settings, err := h.getSettings(ctx, shard.Signer.Name)
	if err != nil {
		return chain.Policy{}, refusal.SequencerUnavailable.Wrap(err)
	}
	settings = cmp.Or(settings, shard.Settings)
	return chain.Policy{
		NotAfterStart: time.Unix(int64(settings.NotAfterStart), 0).UTC(), NotAfterEnd: time.Unix(int64(settings.NotAfterLimit), 0).UTC(),
		RejectExpired: settings.RejectExpired, RequireServerAuth: settings.RequireServerAuth,
	}, nil
}
