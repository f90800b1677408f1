package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

// A snapshot that follows a trim is an increment, which replay applies to the previous snapshot's tail.
// One that follows a copied base must not be, because that tail may have other entries below the base.
func TestCopiedBaseReplacesAnUncommittedTailAfterARestart(t *testing.T) {
	const segmentSize = 16
	m, source := newMember(t, 1), newMember(t, 0)
	log := m.logs[0]
	source.logs = m.logs
	m.openShards(log)
	source.openShards(log)
	writeSnapshot := func() {
		m.runTasks()
		m.snapshotMutex.Lock()
		defer m.snapshotMutex.Unlock()
		require.NoError(t, m.compactFiles())
	}
	m.sendRound(log.buildFence(0), log.buildAppend(0, segmentSize+2, true))
	writeSnapshot()

	fence := log.buildFence(0)
	source.sendRound(fence, log.buildAppend(0, segmentSize, true), log.buildPublication(log.head.TreeHead))
	source.runTasks()
	require.NoError(t, source.Get(log.signer.Name).Trim(ct.MaxTreeSize))
	request := log.buildAppend(0, 3, true)
	request.GetAppend().Chunk.Base = source.Get(log.signer.Name).getState().tail.encodeLastBasePage()
	m.sendRound(fence, request)
	writeSnapshot()

	m.openShards(log)
	m.requireIntactShards()
	require.EqualValues(t, segmentSize, m.Get(log.signer.Name).getState().tail.base.Size())
}
