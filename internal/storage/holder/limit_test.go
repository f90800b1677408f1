package holder

import (
	"encoding/binary"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/scheduler/schedulertest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

func TestTransfersOutrunTheLogWhileReceiptsAreLate(t *testing.T) {
	const growthRate, mebibyte, firstBlockLengthOffset = 24_000, 1 << 20, 97
	for priority, expectedMultiple := range map[storagepb.Priority]float64{
		storagepb.Priority_PRIORITY_BACKGROUND: 4, storagepb.Priority_PRIORITY_URGENT: 4, storagepb.Priority_PRIORITY_SEALING: 8,
	} {
		for _, fileMebibytes := range []int{64, 1024} {
			synctest.Test(t, func(t *testing.T) {
				server := NewServer(Options{Scheduler: schedulertest.NewCongested(growthRate, 1)})
				output := server.paceFile(t.Context(), classifyTransfer(&storagepb.TransferRequest{Priority: priority}), io.Discard)
				chunk, startTime := make([]byte, mebibyte), time.Now()
				binary.BigEndian.PutUint32(chunk[firstBlockLengthOffset:], uint32(fileMebibytes*mebibyte))
				for range fileMebibytes {
					_, err := output.Write(chunk)
					require.NoError(t, err)
				}
				require.InEpsilon(t, expectedMultiple*growthRate, ct.SegmentSize/time.Since(startTime).Seconds(), 0.1, "%v, %d MiB", priority, fileMebibytes)
			})
		}
	}
}
