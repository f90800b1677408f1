package replica

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The replay looks the newest issuer up in the index's first table, which is intact. Only its
// insertion reaches the damaged second table, and the index's rebuild then reads the damaged data.
func TestIssuerDamageThatOnlyAFlushFindsReplacesTheWAL(t *testing.T) {
	const firstTableIssuerCount, firstTableBytes, entriesPerIssuer = 32, 1024, 5
	m := newMember(t, 1)
	for _, entryCount := range []int{firstTableIssuerCount * entriesPerIssuer, 1} {
		m.openShards(m.logs...)
		m.fenceAllShards()
		m.sendRound(m.logs[0].buildAppend(0, entryCount, true))
		m.runTasks()
	}
	for name, offset := range map[string]int64{"issuers": 0, "issuer-index": firstTableBytes} {
		file := testutil.Must(m.disk.OpenReadWrite("/wal/shard0/"+name, vfs.WriteCategoryUnspecified))
		testutil.Must(file.WriteAt(bytes.Repeat([]byte{0xff}, 8*firstTableBytes), offset))
	}
	m.openShards(m.logs...)
	require.True(t, m.Get("shard0").getState().suspect)
	require.Contains(t, testutil.Must(m.disk.List("/wal")), "shard0"+DamagedSuffix)
}
