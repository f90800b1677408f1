package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

// No leaf hash covers a chain, so only this check keeps a page that is damaged in memory out of a segment.
func TestVerifyEntriesRefusesAnyChangedByte(t *testing.T) {
	m := newMember(t, 1)
	log := m.logs[0]
	log.blockBytes = 200
	m.openShards(log)
	m.sendRound(log.buildFence(0), log.buildAppend(0, 8, true), log.buildPublication(log.head.TreeHead), log.buildAppend(0, 1, true))
	m.runTasks()
	r, entries := m.Get(log.signer.Name), joinLeaves(log.leaves[2:8])
	require.NoError(t, r.VerifyEntries(2, 8, entries))
	for offset := range entries {
		damaged := bytes.Clone(entries)
		damaged[offset] ^= 1
		require.Error(t, r.VerifyEntries(2, 8, damaged), "offset %d", offset)
	}
	require.Error(t, r.VerifyEntries(2, 8, joinLeaves(log.leaves[2:7])))
	require.ErrorIs(t, r.VerifyEntries(2, ct.TreeSize(len(log.leaves)), joinLeaves(log.leaves[2:])), ErrUnpublished)
	require.Empty(t, m.faults, "damage in memory is no fault of the disk")
}
