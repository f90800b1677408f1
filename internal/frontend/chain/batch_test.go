package chain

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestBatchGivesEachChainItsOwnResult(t *testing.T) {
	forgedIssuer := corruptSignature(issueCA(root, "forged"))
	cases := []struct {
		chain    list
		expected Reason
	}{
		{newChain(intermediate), ""},
		{newChain(rsaIssuer), ""},
		{newChain(root)[:1], ""},
		{list{corruptSignature(issue(intermediate, "leaf")), intermediate}, ReasonInvalidSignature},
		{list{corruptSignature(issue(rsaIssuer, "leaf")), rsaIssuer}, ReasonInvalidSignature},
		{list{corruptSignature(issue(root, "leaf"))}, ReasonUnknownRoot},
		{newChain(forgedIssuer), ReasonUnknownRoot},
	}
	validator, random := newTestValidator(root), rand.New(rand.NewPCG(1, 0))
	for length := range 40 {
		var submissions []*Submission
		var expected []Reason
		for range length {
			drawn := cases[random.IntN(len(cases))]
			submissions = append(submissions, testutil.Must(validator.Parse(chaintest.ListDER(drawn.chain...), false, defaultPolicy)))
			expected = append(expected, drawn.expected)
		}
		for i, err := range validator.VerifyBatch(submissions) {
			checkReason(t, err, expected[i])
			require.Equal(t, err == nil, submissions[i].IsVerified())
		}
	}
}
