package load

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeLeavesAndNewIssuers(t *testing.T) {
	t.Parallel()
	const leafCount, leafPadding, issuerPadding = 40, 70_000, 30_000
	f := newFixture(t)
	var requestBytes atomic.Int64
	f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
		requestBytes.Add(request.ContentLength)
		f.log.ServeHTTP(writer, request)
	})
	f.options.DuplicateShare = 0
	f.options.SizeOptions = SizeOptions{LargeLeafShare: 1, LeafPaddingBytes: leafPadding, NewIssuerShare: 1, IssuerPaddingBytes: issuerPadding}
	f.limitLeaves(leafCount)
	require.EqualValues(t, leafCount, f.runLoad().Receipts)
	require.Greater(t, requestBytes.Load(), int64(leafCount*(leafPadding+issuerPadding)*4/3))
	require.Greater(t, f.requireValidHistory().Issuers, int64(leafCount))
}
