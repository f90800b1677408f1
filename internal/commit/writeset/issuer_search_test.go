package writeset_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestIssuersAreFoundBySubject(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	submitter, reader := cluster.CreateShard(), cluster.AddClient("reader", topology.RoleSubmit)
	logIssuer := func(der []byte) {
		issuer := ct.NewIssuer(der)
		entry := ct.Entry{Certificate: issuer.Fingerprint[:], Chain: []ct.Fingerprint{issuer.Fingerprint}}
		testutil.WaitUntil(t, sequencertest.Timeout, "the issuer is logged", func() bool {
			results, err := submitter.Sequencer.Submit(t.Context(), shard, []sequencer.Submission{{Leaf: testutil.Must(entry.Encode()), Issuers: []ct.Issuer{issuer}}})
			return err == nil && results[0].Outcome != sequencer.Retry
		})
	}
	root := chaintest.IssueCA(nil, "root")
	first, rekeyed := chaintest.IssueCA(root, "issuer"), chaintest.IssueCA(root, "issuer")
	findIssuers := func() (issuers [][]byte) {
		testutil.WaitUntil(t, sequencertest.Timeout, "a member answers", func() bool {
			var err error
			issuers, err = reader.WriteSets.FindIssuers(t.Context(), shard, testutil.Must(certificate.Parse(first.DER)).Subject)
			return err == nil
		})
		return issuers
	}

	logIssuer(chaintest.IssueCA(first, "subordinate").DER)
	require.Empty(t, findIssuers())
	logIssuer(first.DER)
	require.Equal(t, [][]byte{first.DER}, findIssuers())
	for index := range 3 { // They fill more than one page.
		logIssuer(fmt.Appendf(make([]byte, 150_000), "%d", index))
	}
	logIssuer(rekeyed.DER)
	require.Equal(t, [][]byte{first.DER, rekeyed.DER}, findIssuers())
}
