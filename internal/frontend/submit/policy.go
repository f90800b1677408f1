package submit

import (
	"cmp"
	"context"
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

// validateChain applies the rules for new entries, apart from their signatures.
func (h *Handler) validateChain(ctx context.Context, shard *shardState, certificates [][]byte, isPrecertificate bool) (*chain.Submission, error) {
	if err := h.waitForRoots(ctx); err != nil {
		return nil, err
	}
	policy, err := h.getPolicy(ctx, shard)
	if err != nil {
		return nil, err
	}
	// The local clock may be wrong by any amount. A checkpoint's timestamp comes from f+1 clocks.
	if policy.RejectExpired {
		if latest := h.getLatestCheckpoint(shard.Signer.Name).Timestamp.Time(); latest.After(time.Now()) {
			policy.Now = latest
		}
	}
	parsed, err := h.validator.Parse(certificates, isPrecertificate, policy)
	if invalid, ok := errors.AsType[*chain.Error](err); !ok || invalid.Reason != chain.ReasonExpired {
		return parsed, err
	}
	checkpoint, readErr := h.tiles.ReadCheckpoint(ctx, shard.Signer.Name)
	if readErr != nil {
		return nil, refusal.SequencerUnavailable.Wrap(readErr)
	}
	policy.Now = checkpoint.Timestamp.Time().Add(idleCommitPeriod)
	return h.validator.Parse(certificates, isPrecertificate, policy)
}

// waitForRoots leaves half of the time until the deadline of ctx for answering a duplicate.
func (h *Handler) waitForRoots(ctx context.Context) error {
	if h.roots.IsSynchronized() {
		return nil
	}
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	return h.roots.WaitUntilSynchronized(ctx)
}

// isRejection reports whether err forbids a new entry, but not the receipt of a logged one.
func isRejection(err error) bool {
	_, isInvalid := errors.AsType[*chain.Error](err)
	return isInvalid || errors.Is(err, roots.ErrNotSynchronized)
}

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
