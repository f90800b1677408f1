package load

import (
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/history"
)

// The checker handles 32,768 entries at a time, and scans records concurrently.
func TestReceiptsInEachPartitionAreChecked(t *testing.T) {
	t.Parallel()
	const partitionEntries, leafCount = 1 << 15, 10
	f := newFixture(t)
	var isForging atomic.Bool
	f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost || !isForging.Swap(false) {
			f.log.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		f.log.ServeHTTP(response, request)
		// This changes the signature's hash algorithm from SHA-256 to SHA-384.
		_, _ = writer.Write([]byte(strings.Replace(response.Body.String(), `"signature":"BAM`, `"signature":"BQM`, 1)))
	})
	f.options.DuplicateShare, f.options.TailingMonitors = 0, 0
	var records []string
	for run := range uint32(2) {
		if run > 0 {
			for i := range uint32(partitionEntries) {
				f.log.AppendCertificate(binary.BigEndian.AppendUint32(nil, i))
			}
		}
		f.options.RecordFile += "-next"
		f.limitLeaves(leafCount)
		isForging.Store(true)
		f.runLoad()
		records = append(records, f.options.RecordFile)
	}
	for _, test := range []struct {
		records         []string
		expectedEntries int64
	}{{records, partitionEntries + 2*leafCount}, {records[1:], 2 * leafCount}} {
		result, err := history.Verify(t.Context(), history.VerifyOptions{RecordFiles: test.records, SkipsEarlierEntries: true})
		require.NoError(t, err)
		require.Equal(t, test.expectedEntries, result.Entries)
		require.EqualValues(t, leafCount*len(test.records), result.Receipts)
		require.Len(t, result.Violations, 1, "%v", result.Err())
		require.EqualValues(t, len(test.records), result.Violations[history.RuleReceiptSignature].Count)
	}
}
