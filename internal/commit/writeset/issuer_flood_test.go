package writeset

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// countingPager has one issuer per page, whose offset is its index.
type countingPager struct {
	issuers   [][]byte
	readCount int
}

func (p *countingPager) ReadIssuerPage(offset int64, _ int) (issuers [][]byte, next int64, isLast bool, _ error) {
	next = min(offset+1, int64(len(p.issuers)))
	p.readCount += int(next - offset)
	return p.issuers[offset:next], next, next == int64(len(p.issuers)), nil
}

func TestIssuerSearchReadsOnlyPagesWithTheSubject(t *testing.T) {
	const issuerCount = 20
	root, pager, searcher := chaintest.IssueCA(nil, "root"), new(countingPager), newIssuerSearcher()
	for index := range issuerCount {
		pager.issuers = append(pager.issuers, chaintest.IssueCA(root, fmt.Sprint("issuer ", index)).DER)
	}
	for index, der := range pager.issuers {
		require.Empty(t, testutil.Must(searcher.findBySubject(t.Context(), pager, fmt.Append(nil, "unknown ", index))))
		require.Equal(t, [][]byte{der}, testutil.Must(searcher.findBySubject(t.Context(), pager, testutil.Must(certificate.Parse(der)).Subject)))
	}
	require.Less(t, pager.readCount, 3*issuerCount)
}
