package public

import (
	"compress/gzip"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestGetEntriesHonorsAcceptEncoding(t *testing.T) {
	for _, protocol := range []string{plainHTTP1, tlsHTTP2} {
		f := newProtocolFixture(t, protocol, nil)
		for range 20 {
			f.submitWithClient(issueChain(testca.P256, true, 90), true)
		}
		getEntries := func(query, acceptEncoding string) (body string, isGzip bool) {
			request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/2027h1/ct/v1/get-entries?"+query, nil))
			request.Header.Set("Accept-Encoding", acceptEncoding)
			response, err := f.client.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			if response.Header.Get("Content-Encoding") != "gzip" {
				return string(testutil.Must(io.ReadAll(response.Body))), false
			}
			return string(testutil.Must(io.ReadAll(testutil.Must(gzip.NewReader(response.Body))))), true
		}
		for _, query := range []string{"start=0&end=255", "start=0&end=0", "start=3&end=19"} {
			expected, _ := getEntries(query, "identity")
			for acceptEncoding, expectsGzip := range map[string]bool{
				"gzip": true, "br, GZIP;q=0.5": true, "deflate,gzip": true, "identity": false, "gzip;q=0": false, "gzip; q=0.000, br": false, "br": false,
			} {
				body, isGzip := getEntries(query, acceptEncoding)
				require.Equal(t, expectsGzip, isGzip, "%s over %s", acceptEncoding, protocol)
				require.Equal(t, expected, body, "%s with %s over %s", query, acceptEncoding, protocol)
			}
		}
	}
}

// See journal/bug-proof-refused-during-failover.md.
func TestProofForAnUnpublishedTreeIsRetryable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.GrowTo(10)
	f.LaggingCheckpoint.Store(new(f.LatestCheckpoint(tilestest.Shard)))
	f.GrowTo(20)
	f.expectSuccess(http.MethodGet, "/2027h1/"+ct.Tile{Width: 20}.Path(), "")
	paths := []string{"/2027h1/ct/v1/get-sth-consistency?first=5&second=20", "/2027h1/ct/v1/get-entry-and-proof?leaf_index=5&tree_size=20"}
	for _, path := range paths {
		f.expectRefusal(http.MethodGet, path, "", refusal.NoMajority)
	}
	f.expectSuccess(http.MethodGet, "/2027h1/ct/v1/get-sth-consistency?first=5&second=10", "")
	f.expectRefusal(http.MethodGet, "/2027h1/ct/v1/get-sth-consistency?first=5&second=21", "", refusal.MalformedRequest)
	f.LaggingCheckpoint.Store(nil)
	for _, path := range paths {
		f.expectSuccess(http.MethodGet, path, "")
	}
}
