package roots

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartWithUnreadableState(t *testing.T) {
	lock := startLock(t)
	first, second := newTestManager(t, lock, "first", rootA), newTestManager(t, lock, "second", rootB)
	checkConvergence(t, []*Manager{first, second}, rootA, rootB)
	// A directory can be opened but not read, like a file with a bad sector.
	require.NoError(t, os.Remove(first.options.StatePath))
	require.NoError(t, os.Mkdir(first.options.StatePath, 0o700))
	restarted, err := NewManager(first.options)
	require.NoError(t, err)
	require.NotEmpty(t, restarted.Waiting())
	require.NoError(t, os.Remove(first.options.StatePath))
	checkConvergence(t, []*Manager{restarted, second}, rootA, rootB)
	require.FileExists(t, first.options.StatePath)
}
