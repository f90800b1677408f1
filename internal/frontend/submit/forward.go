package submit

import (
	"context"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
)

// signaturesPerSlot take about a millisecond.
const signaturesPerSlot = 32

// forwardResult is the sequencer's answer for one entry.
type forwardResult struct {
	sequencer.Result
	// committed is set if Outcome is Committed. It lacks the signature if signing failed.
	committed receipt
}

// forwardBatch submits a batch and signs its committed entries, which costs less than
// signing each in its request's goroutine. See journal/speed.md.
func (h *Handler) forwardBatch(ctx context.Context, name ct.ShardName, submissions []sequencer.Submission) ([]forwardResult, error) {
	answers, err := h.sequencer.Submit(ctx, name, submissions)
	if err != nil {
		return nil, err
	}
	if len(answers) != len(submissions) {
		return nil, fmt.Errorf("received %d results for %d submissions", len(answers), len(submissions))
	}
	results, unsigned := make([]forwardResult, len(answers)), make([]*receipt, 0, len(answers))
	for i, answer := range answers {
		if results[i].Result = answer; answer.Outcome == sequencer.Committed {
			submissions[i].Leaf.Assign(answer.Index, answer.Timestamp)
			results[i].committed.leaf = submissions[i].Leaf
			unsigned = append(unsigned, &results[i].committed)
		}
	}
	for receipts := range slices.Chunk(unsigned, signaturesPerSlot) {
		h.signReceipts(h.shards[name].Signer, receipts)
	}
	return results, nil
}

// signReceipts ignores errors: the request of an unsigned receipt signs it, and reports a failure.
func (h *Handler) signReceipts(signer *ct.Signer, receipts []*receipt) {
	_ = h.processors.runWork(context.Background(), priorityCommitted, admission.Client{}, func() error {
		for _, committed := range receipts {
			committed.signature, _ = signer.SignReceipt(committed.leaf)
		}
		return nil
	})
}
