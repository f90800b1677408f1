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
		runtime.GC() // The first one only demotes the content of a sync.Pool.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	progress := &state{etcd: &keyHistory{}, issuers: testutil.Must(newFingerprintMap())}
	defer progress.issuers.close()
	unsealed := testutil.Must(newTail(0))
	defer unsealed.close()
	initialBytes, expected := measureHeap(), sha256.New()
	var batch []byte
	for index := range uint64(issuerCount) {
		fingerprint := binary.BigEndian.AppendUint64(make([]byte, sha256.Size-8), index)
		expected.Write(fingerprint)
		if batch = append(batch, fingerprint...); len(batch) == maxFingerprintsPerKey*sha256.Size {
			require.NoError(t, progress.putFingerprints(t.Context(), batch))
			require.NoError(t, unsealed.issuerExtents.putAll(parseFingerprints(batch), extent{}.encode()))
			batch = nil
		}
	}
	require.Less(t, measureHeap()-initialBytes, int64(maxGrowthBytes))

	actual := sha256.New()
	require.NoError(t, progress.issuers.visitPages(func(fingerprints []ct.Fingerprint, _ [][]byte) error {
		for _, fingerprint := range fingerprints {
			actual.Write(fingerprint[:])
		}
		return nil
	}))
	require.Equal(t, expected.Sum(nil), actual.Sum(nil), "digest of all fingerprints in order")
}
