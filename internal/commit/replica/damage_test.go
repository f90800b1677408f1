package replica

import (
	"errors"
	"io/fs"
	"path"
	"strconv"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// newFilledMember returns a restarted member whose shards have 400 entries each.
func newFilledMember(t *testing.T, shardCount int) *member {
	m := newMember(t, shardCount)
	m.openShards(m.logs...)
	for _, log := range m.logs {
		for range 4 {
			m.sendRound(log.buildAppend(0, 100, true))
			m.runTasks()
		}
	}
	m.openShards(m.logs...)
	return m
}

// bootWithReadErrors opens and verifies the shards. Reads of unreadablePath fail.
func (m *member) bootWithReadErrors(unreadablePath string) (err error) {
	options := m.options
	options.Fail = func(fault error) { err = errors.Join(err, fault) }
	options.FS = pebblefs.Adapt(errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || operation.Path != unreadablePath {
			return nil
		}
		return &fs.PathError{Op: "read", Path: unreadablePath, Err: syscall.EIO}
	})))
	opened, openErr := Open(options)
	if openErr != nil {
		return openErr
	}
	m.Set = opened
	m.verifyReplicas(m.Context())
	return err
}

func TestUnreadableFileIsReplacedOnlyIfPeersHoldTheShard(t *testing.T) {
	formatJournalPath := func(number uint64) string {
		return path.Join("/wal", JournalDirectory, strconv.FormatUint(number, 10)+".wal")
	}
	for name, selectPath := range map[string]func(*member) string{
		"issuers":      func(*member) string { return "/wal/shard0/issuers" },
		"issuer index": func(*member) string { return "/wal/shard0/issuer-index" },
		"old journal file": func(m *member) string {
			return formatJournalPath(uint64(m.Get("shard0").getState().tail.findEntry(3).position.File))
		},
		"newest journal file": func(m *member) string { return formatJournalPath(uint64(m.journal.GetDurableEnd().File)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newFilledMember(t, 1)
			unreadablePath := selectPath(m)
			require.ErrorIs(t, m.bootWithReadErrors(unreadablePath), syscall.EIO)
			m.options.CheckPeers = func(ct.ShardName, bool) error { return errors.New("no majority") }
			require.ErrorIs(t, m.bootWithReadErrors(unreadablePath), syscall.EIO)
			require.NoError(t, m.bootWithReadErrors(""))
			m.requireIntactShards()
			require.False(t, m.Get("shard0").getState().suspect)

			m = newFilledMember(t, 1)
			unreadablePath = selectPath(m)
			m.options.CheckPeers = func(ct.ShardName, bool) error { return nil }
			require.ErrorIs(t, m.bootWithReadErrors(unreadablePath), syscall.EIO)
			require.NoError(t, m.bootWithReadErrors(unreadablePath))
			require.True(t, m.Get("shard0").getState().suspect)
			require.EqualValues(t, 1, m.CountDamage())
		})
	}
}

func TestDiscardedJournalIsCounted(t *testing.T) {
	m := newMember(t, 1)
	m.openShards(m.logs...)
	require.NoError(t, m.disk.RemoveAll("/wal/"+JournalDirectory))
	m.openShards(m.logs...)
	require.EqualValues(t, 1, m.CountDamage())
}

func TestCopyRebuildsZeroedIssuerIndex(t *testing.T) {
	m := newFilledMember(t, 1)
	clear(testutil.Must(m.disk.UnsafeGetFileDataBuffer("/wal/shard0/issuer-index")))
	chunk, err := m.Get("shard0").readTail(&protocolpb.ReadTail{End: 10})
	require.NoError(t, err)
	require.Equal(t, [][]byte{getModelIssuer(0).DER, getModelIssuer(5).DER}, chunk.Issuers)
	require.EqualValues(t, 1, m.CountDamage())
}
