package public

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestGetEntriesNeedsNoMajorityForCommittedEntries(t *testing.T) {
	const sealedPath, lastPath = "/2027h1/ct/v1/get-entries?start=1&end=10", "/2027h1/ct/v1/get-entries?start=65536&end=99999"
	f := newFixture(t)
	f.GrowTo(ct.SegmentSize + 10)
	f.SealSegments()
	sealed, last := f.expectSuccess("GET", sealedPath, "").body, f.expectSuccess("GET", lastPath, "").body
	f.HasNoMajority.Store(true)
	require.Equal(t, last, f.expectSuccess("GET", lastPath, "").body)
	require.Equal(t, 503, f.sendRequest("GET", "/2027h1/ct/v1/get-entries?start=65546&end=99999", "").StatusCode)
	f.IsLatestUnknown.Store(true)
	require.Equal(t, sealed, f.expectSuccess("GET", sealedPath, "").body)
}
