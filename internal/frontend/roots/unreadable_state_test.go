package roots

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-unreadable-file-restarts-node.md.
func TestRestartWithUnreadableState(t *testing.T) {
	lock := startLock(t)
	first, second := newTestManager(t, lock, "first", rootA), newTestManager(t, lock, "second", rootB)
	checkConvergence(t, []*Manager{first, second}, rootA, rootB)
	// A link to a directory can be opened and replaced but not read, like a file with a bad sector.
	path := first.options.StatePath
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, os.Symlink(t.TempDir(), path))
	restarted := testutil.Must(NewManager(first.options))
	checkConvergence(t, []*Manager{restarted}, rootA, rootB)
	require.Contains(t, strings.Join(restarted.ListErrors(), "\n"), path)

	// The file has the only copy of rootB once the lock is empty.
	options := first.options
	options.Lock = startLock(t)
	restarted = testutil.Must(NewManager(options))
	checkConvergence(t, []*Manager{restarted}, rootA)
	require.DirExists(t, testutil.Must(os.Readlink(path)), "the file is kept")
	require.NoError(t, os.Rename(path+".intact", path))
	checkConvergence(t, []*Manager{restarted}, rootA, rootB)
	require.Empty(t, restarted.ListErrors())
}
