package writeset_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/commit/stripe"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Only the replica checks the boot ID, so that refusal shows that the blocks were assembled.
func TestTwoMembersExchangeFragmentsWhileTheThirdIsDown(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	cluster.StopNode("n1")
	transport, attempt := writeset.Transport{Pool: cluster.AddClient("sequencer", topology.RoleSequencer).Pool}, 0
	testutil.WaitUntil(t, sequencertest.Timeout, "both members assemble the blocks", func() bool {
		attempt++
		fragments, results := testutil.Must(stripe.Encode(fmt.Appendf(nil, "%300000d", attempt), 2, 3)), make(chan replica.Result, 2)
		for i, names := range [][]string{{"n2", "n1", "n3"}, {"n3", "n1", "n2"}} {
			part := &protocolpb.Part{Content: &protocolpb.Part_Fragment{Fragment: fragments[i+1]}, Targets: names[1:]}
			operation := &protocolpb.Request_Append{Append: &protocolpb.Append{Parts: []*protocolpb.Part{part}}}
			requests := []*protocolpb.Request{{Shard: string(sequencertest.Shard), BootId: 1, Operation: operation}}
			transport.SendRound(topology.NodeName(names[0]), writeset.WriteLink, requests, sequencertest.Timeout, func(r []replica.Result) { results <- r[0] })
		}
		first, second := <-results, <-results
		require.NoError(t, first.Err)
		require.NoError(t, second.Err)
		return first.Response.Refusal == protocolpb.Refusal_REFUSAL_BOOT_ID && second.Response.Refusal == protocolpb.Refusal_REFUSAL_BOOT_ID
	})
}
