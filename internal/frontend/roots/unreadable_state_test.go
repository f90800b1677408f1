package roots

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-unreadable-file-restarts-node.md.
func TestRestartWithUnreadableState(t *testing.T) {
	lock := startLock(t)
	first, second := newTestManager(t, lock, "first", rootA), newTestManager(t, lock, "second", rootB)
	checkConvergence(t, []*Manager{first, second}, rootA, rootB)
	// A directory can be opened but not read, like a file with a bad sector.
	require.NoError(t, os.Remove(first.options.StatePath))
	require.NoError(t, os.Mkdir(first.options.StatePath, 0o700))
	_, err := NewManager(first.options)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
