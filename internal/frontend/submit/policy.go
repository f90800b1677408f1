package submit

import (
	"cmp"
	"context"
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// chainPolicy applies each shard's replicated rules for new entries.
type chainPolicy struct {
	roots               *roots.Store
	validator           *chain.Validator
	tiles               *tiles.Reader
	getSettings         func(context.Context, ct.ShardName) (protocol.Settings, error)
	getLatestCheckpoint func(ct.ShardName) ct.Checkpoint
}

// validateChain applies the rules for new entries, apart from their signatures.
func (p *chainPolicy) validateChain(ctx context.Context, shard Shard, certificates [][]byte, isPrecertificate bool) (*chain.Submission, error) {
	if err := p.waitForRoots(ctx); err != nil {
		return nil, err
	}
	// The requirements are replicated, so that every node gives the same answer.
	settings, err := p.getSettings(ctx, shard.Signer.Name)
	if err != nil {
		return nil, refusal.SequencerUnavailable.Wrap(err)
	}
	policy := convertSettings(cmp.Or(settings, shard.Settings))
	// The local clock may be wrong by any amount. A checkpoint's timestamp comes from f+1 clocks.
	if policy.RejectExpired {
		if latest := p.getLatestCheckpoint(shard.Signer.Name).Timestamp.Time(); latest.After(time.Now()) {
			policy.Now = latest
		}
	}
	parsed, err := p.validator.Parse(certificates, isPrecertificate, policy)
	if invalid, ok := errors.AsType[*chain.Error](err); !ok || invalid.Reason != chain.ReasonExpired {
		return parsed, err
	}
	checkpoint, readErr := p.tiles.ReadCheckpoint(ctx, shard.Signer.Name)
	if readErr != nil {
		return nil, refusal.SequencerUnavailable.Wrap(readErr)
	}
	mode := protocol.Asynchronous
	if settings.WaitsForMirror {
		mode = protocol.Synchronous
	}
	policy.Now = checkpoint.Timestamp.Time().Add(mode.GetIdleInterval())
	return p.validator.Parse(certificates, isPrecertificate, policy)
}

// waitForRoots leaves half of the time until the deadline of ctx for answering a duplicate.
func (p *chainPolicy) waitForRoots(ctx context.Context) error {
	if p.roots.IsSynchronized() {
		return nil
	}
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	return p.roots.WaitUntilSynchronized(ctx)
}

// isRejection reports whether err forbids a new entry, but not the receipt of a logged one.
func isRejection(err error) bool {
	_, isInvalid := errors.AsType[*chain.Error](err)
	return isInvalid || errors.Is(err, roots.ErrNotSynchronized)
}

func convertSettings(settings protocol.Settings) chain.Policy {
	return chain.Policy{
		NotAfterStart: time.Unix(int64(settings.NotAfterStart), 0).UTC(), NotAfterEnd: time.Unix(int64(settings.NotAfterLimit), 0).UTC(),
		RejectExpired: settings.RejectExpired, RequireServerAuth: settings.RequireServerAuth,
	}
}
