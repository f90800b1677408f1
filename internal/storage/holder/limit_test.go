package holder

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

func TestTransferRateFollowsReceiptLatency(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		priority      storagepb.Priority
		latency       time.Duration
		requestedRate uint64
		expectedRate  float64
	}{
		"tolerated delay":       {storagepb.Priority_PRIORITY_URGENT, 100 * time.Millisecond, 0, 64},
		"delay":                 {storagepb.Priority_PRIORITY_URGENT, 160 * time.Millisecond, 0, 16},
		"minimum rate":          {storagepb.Priority_PRIORITY_BACKGROUND, time.Second, 0, 8},
		"sealing":               {storagepb.Priority_PRIORITY_SEALING, time.Second, 0, 48},
		"sealing of a fast log": {storagepb.Priority_PRIORITY_SEALING, time.Second, 200, 200},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var congestion admission.Congestion
				congestion.RecordLatency("shard", 10*time.Millisecond)
				time.Sleep(time.Second)
				server := NewServer(Options{RepairBytesPerSecond: 64 * mebibyte, Congestion: &congestion})
				output := server.limitTransfer(t.Context(), io.Discard, server.sendLimiter, &storagepb.TransferRequest{Priority: test.priority, BytesPerSecond: test.requestedRate * mebibyte})
				const chunkCount = 100
				chunk, start := make([]byte, mebibyte), time.Now()
				for range chunkCount {
					congestion.RecordLatency("shard", test.latency)
					_, err := output.Write(chunk)
					require.NoError(t, err)
				}
				require.InEpsilon(t, test.expectedRate, chunkCount/time.Since(start).Seconds(), 0.02)
			})
		})
	}
}
