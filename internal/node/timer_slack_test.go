package node

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryThreadInheritsTheRaisedTimerSlack(t *testing.T) {
	const childVariable = "TILELOG_TEST_TIMER_SLACK"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	RaiseTimerSlack()
	// Each goroutine occupies a thread until the test ends, so they also reach the threads that predate the call.
	results := make(chan bool)
	for range 32 {
		go func() {
			runtime.LockOSThread()
			results <- hasTimerSlack()
			<-t.Context().Done()
		}()
		require.True(t, <-results)
	}
}
