package replica

import (
	"fmt"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The latency is the number of disk operations before the acknowledgement, which does not depend on the host's load.
// Each of the first issuerCount appends has a new issuer that exceeds Options.MaxFileBytes.
func TestAppendLatencyDoesNotGrowWithLargeIssuers(t *testing.T) {
	// A rotation of the journal takes 10 operations, and each of the two lookups reads at most 3 tables of the index.
	const issuerCount, issuerBytes, ordinaryAppendCount, maxOperationCount = 400, 6000, 20, 40
	m := newMember(t, 1)
	log := m.logs[0]
	m.openShards(log)
	m.fenceAllShards()
	m.runTasks()
	for index := range issuerCount + ordinaryAppendCount {
		request := log.buildAppend(0, 1, true)
		if chunk := request.GetAppend().Chunk; index < issuerCount {
			chunk.Issuers = append(chunk.Issuers, fmt.Append(make([]byte, issuerBytes), index))
		}
		var operations []errorfs.Op
		m.onOperation = func(operation errorfs.Op) {
			if m.acknowledged[request.Shard].Head.TreeHead != log.head.TreeHead {
				operations = append(operations, operation)
			}
		}
		m.sendRound(request)
		m.runTasks()
		require.Equal(t, log.head.TreeHead, m.acknowledged[request.Shard].Head.TreeHead)
		require.LessOrEqual(t, len(operations), maxOperationCount, "disk operations before the acknowledgement of append %d", index)
		for _, operation := range operations {
			if path.Dir(operation.Path) == "/wal/"+request.Shard {
				require.Equal(t, errorfs.OpFileReadAt, operation.Kind, "append %d waits for a change of %s", index, operation.Path)
			}
		}
	}
	require.Greater(t, testutil.Must(m.disk.Stat("/wal/shard0/issuers")).Size(), int64(issuerCount*issuerBytes*9/10))
}
