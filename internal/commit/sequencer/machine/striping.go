package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/stripe"
)

const (
	// maxStripeDistance keeps fragments within the sequencer's site, where the hop between two members is short.
	maxStripeDistance = 5 * time.Millisecond
	maxStripeBackoff  = time.Minute
)

// batchStripe has the fragment of a batch for each of followers. Its parity is no longer than the batch.
type batchStripe struct {
	followers []*follower
	fragments []*protocolpb.Fragment
}

// stripeBackoff suspends the fragments for a member that has lacked some, as over a broken link between two members.
type stripeBackoff struct {
	// duration doubles until a striped append succeeds.
	duration time.Duration
	endTime  time.Time
	// wasInMinority means that the others had already made the refused batch durable.
	wasInMinority bool
}

// stripeBlocks encodes the batch that ends with r.head, so that the fragments of any majority yield it. A slow or dead minority
// then delays nothing. The result is zero if the batch is small, or if a majority may have fewer than two fragments.
func (r *replicator) stripeBlocks(blocks []byte) (s batchStripe) {
	members := r.head.Membership.Current
	if len(blocks) < r.machine.Limits.StripedBytes || r.head.Membership.Next != nil {
		return batchStripe{}
	}
	dataCount := len(members)/2 + 1
	for _, f := range r.followers {
		switch {
		case !slices.Contains(members, f.name) || r.isLagging(f):
		case r.mayReceiveFragments(f):
			s.followers = append(s.followers, f)
		default:
			dataCount-- // It may be in the majority, and forwards nothing.
		}
	}
	if dataCount < 2 || dataCount > len(s.followers) {
		return batchStripe{}
	}
	var err error
	if s.fragments, err = stripe.Encode(blocks, dataCount, len(s.followers)); err != nil {
		r.logger.Warn("sending a batch whole", "error", err)
		return batchStripe{}
	}
	return s
}

// isLagging reports whether the next majority is expected to form without f, which then must not raise the traffic to the others.
func (r *replicator) isLagging(f *follower) bool {
	backoff, batches := r.machine.peers[f.name].stripeBackoff, r.committer.batches
	return !r.machine.isReachable(f.name) || len(batches) > 0 && f.nextSize < batches[0].start || backoff.wasInMinority && r.env.Now().Before(backoff.endTime)
}

func (r *replicator) mayReceiveFragments(f *follower) bool {
	p := r.machine.peers[f.name]
	return f.name != r.machine.Name && f.acceptedTimestamp != 0 && p.bootID == f.bootID && p.acceptsFragments &&
		p.minRoundTrip <= maxStripeDistance && !r.env.Now().Before(p.stripeBackoff.endTime)
}

// listParts returns batches as the parts of an append to f, or nil if none is a fragment.
func (r *replicator) listParts(f *follower, batches []*batch) (parts []*protocolpb.Part) {
	hasFragment := func(b *batch) bool {
		return b.head.Timestamp > f.maxSentTimestamp && slices.Contains(b.stripe.followers, f) && r.mayReceiveFragments(f)
	}
	if !slices.ContainsFunc(batches, hasFragment) {
		return nil
	}
	for _, b := range batches {
		if !hasFragment(b) {
			parts = append(parts, &protocolpb.Part{Content: &protocolpb.Part_Blocks{Blocks: b.blocks}})
			continue
		}
		part := &protocolpb.Part{}
		for i, other := range b.stripe.followers {
			if other == f {
				part.Content = &protocolpb.Part_Fragment{Fragment: b.stripe.fragments[i]}
			} else if other.acceptedTimestamp < b.head.Timestamp {
				part.Targets = append(part.Targets, string(other.name))
			}
		}
		parts = append(parts, part)
	}
	return parts
}

// recordStripeResult follows the response to an append with fragments.
func (r *replicator) recordStripeResult(f *follower, head protocol.Head, response *protocolpb.Response, err error) {
	backoff, now := &r.machine.peers[f.name].stripeBackoff, r.env.Now()
	switch {
	case now.Before(backoff.endTime): // The append was sent before the backoff.
	case err == nil:
		backoff.duration = 0
	case response.GetRefusal() == protocolpb.Refusal_REFUSAL_FRAGMENTS:
		backoff.duration = min(max(2*backoff.duration, stripe.WaitTimeout), maxStripeBackoff)
		backoff.endTime, backoff.wasInMinority = now.Add(backoff.duration), r.isDurable(head)
		r.logger.Warn("a member lacks the fragments of the others, and receives whole batches", "member", f.name, "duration", backoff.duration)
	}
}
