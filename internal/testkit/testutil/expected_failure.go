package testutil

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure marks the test of an open bug, which docs/known-issues.md lists.
// check asserts the promised behavior on its own argument, and t fails if those assertions pass.
// Setup belongs before the call and asserts on t, so that a broken setup also fails the test.
func ExpectFailure(t testing.TB, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Error("the expected failure did not occur; if the bug is fixed, remove ExpectFailure and its row in docs/known-issues.md")
		return
	}
	t.Logf("expected failure: %s", strings.Join(recorder.messages, "\n"))
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }
