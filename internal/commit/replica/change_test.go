package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Among five members, epoch 3 can commit the tail of epoch 1 without this member, which
// meanwhile waits for the fsync of another tail from epoch 2. A reader writes the checkpoint back.
func TestCheckpointDuringSyncDoesNotPublishReplacingEntries(t *testing.T) {
	for _, replacingCount := range []int{2, 3, 0} {
		m := newMember(t, 1)
		m.openShards(m.logs...)
		log := m.logs[0]
		m.sendRound(log.buildFence(0), log.buildAppend(0, 3, true))
		m.runTasks()
		publication := log.buildPublication(log.head.TreeHead)
		m.sendRound(log.buildFence(1), log.buildAppend(0, replacingCount, true))
		m.sendRound(publication)
		m.runTasks()
		_, err := m.Get(log.signer.Name).ReadEntries(0, 3)
		require.ErrorIs(t, err, ErrUnpublished)
	}
}
