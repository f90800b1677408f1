package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestImporterMemoryDoesNotGrowWithIssuers(t *testing.T) {
	const issuerCount, maxGrowthBytes = 1 << 18, 1 << 20
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	progress, initialBytes := &state{issuers: map[ct.Fingerprint]bool{}}, measureHeap()
	for index := range uint64(issuerCount) {
		fingerprint := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
		progress.addFingerprints(fingerprint[:])
	}
	growthBytes := measureHeap() - initialBytes
	t.Logf("%d bytes per issuer", growthBytes/issuerCount)
	require.Len(t, progress.listIssuers(), issuerCount)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Less(t, growthBytes, int64(maxGrowthBytes)) })
}
