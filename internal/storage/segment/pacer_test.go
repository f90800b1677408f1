package segment_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func TestPacerStaysFasterThanTheLog(t *testing.T) {
	for name, test := range map[string]struct{ age, tileInterval, expectedDelay time.Duration }{
		"busy log":  {30 * time.Second, 60 * time.Millisecond, 10 * time.Millisecond},
		"quiet log": {30 * time.Second, 5 * time.Second, 15 * time.Millisecond},
		"backlog":   {2 * time.Minute, 60 * time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			leaf, err := (&ct.Entry{Certificate: []byte("certificate")}).Encode()
			require.NoError(t, err)
			var pacer segment.Pacer
			measureDelay := func(loggedTime time.Time) time.Duration {
				startTime := time.Now()
				leaf.Assign(0, ct.NewTimestamp(loggedTime))
				require.NoError(t, pacer.WaitForTile(t.Context(), leaf.Bytes()))
				return time.Since(startTime)
			}
			firstTime := time.Now().Add(-test.age)
			require.Zero(t, measureDelay(firstTime), name)
			require.Equal(t, test.expectedDelay, measureDelay(firstTime.Add(test.tileInterval)), name)
		})
	}
}
