package load

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRetryTrackerCoversFirstFailureToOutcome(t *testing.T) {
	f, tracker, start := newFixture(t), new(RetryTracker), time.Now()
	counts := make(chan int, 2)
	f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			assert.Zero(t, tracker.CountPending(start, start))
			assert.Zero(t, tracker.CountPending(time.Now(), time.Now()))
			if counts <- tracker.CountPending(time.Now(), start); len(counts) == 1 {
				serveStatus(http.StatusServiceUnavailable, "0")(writer, request)
				return
			}
		}
		f.log.ServeHTTP(writer, request)
	})
	f.limitLeaves(1)
	f.options.Retries, f.options.DuplicateShare = tracker, 0
	require.EqualValues(t, 1, f.runLoad().Receipts)
	require.Equal(t, []int{0, 1}, []int{<-counts, <-counts})
	require.Zero(t, tracker.CountPending(time.Now(), start))
}
