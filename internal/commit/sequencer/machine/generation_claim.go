package machine

import (
	"cmp"
	"errors"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// claimTimeout covers a read and a write of the mirror.
const claimTimeout = 2 * callTimeout

// generationClaim is a term's progress in claiming generations from the mirror. It is zero if the term needs none.
type generationClaim struct {
	// current is the generation of new heads: an interrupted one until its claim succeeds, and then proposed.
	current, proposed    protocol.Generation
	isPending, isGranted bool
}

// proposeGeneration sets t.committer.claim.
func (t *takeover) proposeGeneration(proposal verdict.Proposal) error {
	if proposal.Delay > 0 {
		t.waitUntil(proposal.Delay, func() bool { return false })
	}
	claim := &t.committer.claim
	claim.proposed = proposal.Generation
	claim.proposed.Nonce = t.env.Random()
	claim.current = cmp.Or(proposal.Interrupted, claim.proposed)
	return t.err
}

// claimGeneration reports whether a durable head of generation may be committed, and otherwise
// starts its claim. An interrupted generation is never committed, because a copy of the cluster may hold it too.
func (c *committer) claimGeneration(generation protocol.Generation) bool {
	claim := &c.claim
	if claim.proposed == (protocol.Generation{}) {
		return true
	}
	if generation == claim.current && !claim.isGranted && !claim.isPending {
		claim.isPending = true
		c.env.ClaimGeneration(c.signer.Name, generation, claimTimeout, c.finishClaim)
	}
	return generation == claim.proposed && claim.isGranted
}

func (c *committer) finishClaim(err error) {
	claim := &c.claim
	switch claim.isPending = false; {
	case c.err != nil:
	case errors.As(err, new(*protocol.SupersededError)):
		c.fail(verdict.NewHalt(verdict.ReasonGenerationSuperseded, "%v", err))
	case err != nil:
		c.hasFailedClaim = true
		c.fail(verdict.NewRefusal(verdict.ReasonMirrorUnavailable, "waiting for the mirror to grant generation %v: %v", claim.current, err))
	case claim.current == claim.proposed:
		claim.isGranted = true
	default:
		claim.current = claim.proposed
		c.cutBatch()
	}
	c.shard.advance()
}
