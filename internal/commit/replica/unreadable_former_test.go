package replica

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-unreadable-file-restarts-node.md.
func TestUnreadableWALOfAFormerShardDoesNotPreventTheStart(t *testing.T) {
	m := newFilledMember(t, 2)
	m.openShards(m.logs[0])
	names := slices.DeleteFunc(testutil.Must(m.disk.List("/wal/shard1")), func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	require.NotEmpty(t, names)
	unreadablePath := path.Join("/wal/shard1", slices.Max(names))
	// A node cannot read the checkpoint of a shard that it does not have in its configuration.
	m.options.CheckPeers = func(name ct.ShardName, _ bool) error { return fmt.Errorf("shard %q is not configured", name) }
	_ = m.bootWithReadErrors(unreadablePath) // The first failure only requests a verification.
	err := m.bootWithReadErrors(unreadablePath)
	t.Log(err)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
