package sequencer

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// listBlockedStacks returns the stacks of the goroutines that testName has started and that wait for a mutex.
func listBlockedStacks(testName string) (stacks []string) {
	buffer := make([]byte, 16<<20)
	for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, testName) {
			stacks = append(stacks, stack)
		}
	}
	return stacks
}

func TestOnlyOneSubmissionWaitsAheadOfAnotherEvent(t *testing.T) {
	const callCount = 100
	service := NewService(Options{})
	close(service.started)
	service.mutex.Lock()
	var calls sync.WaitGroup
	var responseCount atomic.Int64
	for range callCount {
		calls.Go(func() {
			service.submit(&sequencerpb.SubmitRequest{}, &submitCall{respond: func(*sequencerpb.SubmitResponse, error) { responseCount.Add(1) }})
		})
	}
	testutil.WaitUntil(t, time.Minute, "all calls are blocked", func() bool { return len(listBlockedStacks(t.Name())) == callCount })
	require.Equal(t, 1, strings.Count(strings.Join(listBlockedStacks(t.Name()), ""), ".acquireMutex("))

	service.stop()
	service.mutex.Unlock()
	calls.Wait()
	require.EqualValues(t, callCount, responseCount.Load())
}
