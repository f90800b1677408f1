package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// rotateJournal writes and trims log until no earlier journal file is needed for it.
func (m *member) rotateJournal(log *modelLog) {
	for range 8 {
		m.sendRound(log.buildAppend(0, 40, true), log.buildPublication(log.head.TreeHead))
		m.runTasks()
		require.NoError(m, m.Get(log.signer.Name).Trim(ct.MaxTreeSize))
	}
}

func TestAddedAndRemovedShardSurvivesPowerLoss(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m, random := newMember(t, 2), rand.New(rand.NewPCG(seed, 0))
			kept, changed := m.logs[0], m.logs[1]
			m.openShards(kept)
			m.rotateJournal(kept)
			m.onOperation = func(operation errorfs.Op) {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(5) == 0 {
					m.checkPowerLoss(random)
				}
			}
			require.NoError(t, m.AddShard(changed.signer.Log))
			require.False(t, m.Get(changed.signer.Name).getState().recovered)
			for range 1 + random.IntN(10) {
				m.sendRound(changed.buildAppend(0, 3, true), kept.buildAppend(0, random.IntN(20), true))
				m.runTasks()
			}
			// A boot without the shard must find that its entries are in the journal.
			if seed%2 == 0 {
				m.onOperation = func(errorfs.Op) {}
				m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{})
				m.openShards(kept)
			} else {
				require.NoError(t, m.RemoveShard(changed.signer.Name))
			}
			m.rotateJournal(kept)
			m.checkPowerLoss(random)
			require.Empty(t, m.faults)
		})
	}
}

func TestRemovedShardRefusesRequestsAndDoesNotReturn(t *testing.T) {
	m := newMember(t, 2)
	m.openShards(m.logs...)
	log, r := m.logs[1], m.Get("shard1")
	m.sendRound(log.buildAppend(0, 3, true), log.buildPublication(log.head.TreeHead))
	m.runTasks()
	require.NoError(t, m.RemoveShard("shard1"))

	// An empty report would count toward a proof that the shard is not created.
	_, err := m.Handle(&protocolpb.Request{Shard: "shard1", Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}})
	require.ErrorContains(t, err, "not configured")
	require.ErrorIs(t, r.append(log.buildAppend(0, 1, true).GetAppend()), errRemoved)
	_, err = r.ReadTile(ct.Tile{Kind: ct.DataTile, Width: 3})
	require.Error(t, err)
	require.Empty(t, m.faults, "a read of closed files is no disk fault")

	require.ErrorContains(t, m.AddShard(log.signer.Log), "only a starting node reads")
	m.openShards(m.logs[0])
	require.ErrorContains(t, m.AddShard(log.signer.Log), "only a starting node reads")
}

func TestShardAddedToACopiedDirectoryIsSuspect(t *testing.T) {
	m := newMember(t, 2)
	m.openShards(m.logs[0])
	m.options.WasCopied = true
	require.NoError(t, m.AddShard(m.logs[1].signer.Log))
	m.openShards(m.logs...)
	require.True(t, m.Get("shard1").getState().suspect)
}
