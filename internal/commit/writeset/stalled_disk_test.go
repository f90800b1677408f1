package writeset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestMemberWithAStalledDiskReadsFromOthers(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	cluster.CreateShard().SubmitEntry("entry")
	tile := ct.Tile{Kind: ct.DataTile, Width: 1}
	for name, member := range cluster.Members {
		testutil.WaitUntil(t, sequencertest.Timeout, "the member has the tile", func() bool {
			_, err := member.WriteSets.ReadMemberTile(t.Context(), name, shard, tile)
			return err == nil
		})
	}
	member := cluster.Members[cluster.Peers[0].Name]
	member.DiskReadLock.Lock()
	defer member.DiskReadLock.Unlock()
	result := make(chan error, 1)
	go func() {
		_, err := member.WriteSets.ReadTile(t.Context(), shard, tile)
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(sequencertest.Timeout):
		t.Fatal("ReadTile waits for the stalled disk")
	}
}
