package replica

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestIdleJournalShrinksToItsBoundAfterTrim(t *testing.T) {
	m := newMember(t, 2)
	m.openShards(m.logs...)
	runCompactions := func() {
		for len(m.compactionRequests) > 0 {
			<-m.compactionRequests
			m.compactJournal()
		}
	}
	trimmed, retained := m.logs[0], m.logs[1]
	for range 256 {
		m.sendRound(trimmed.buildAppend(0, 16, true), retained.buildAppend(0, 1, true))
		m.runTasks()
		runCompactions()
	}
	m.sendRound(trimmed.buildPublication(trimmed.head.TreeHead))
	require.NoError(t, m.Get(trimmed.signer.Name).Trim(trimmed.head.Size))
	runCompactions()

	directory, journalBytes := path.Join("/wal", JournalDirectory), int64(0)
	for _, name := range testutil.Must(m.disk.List(directory)) {
		journalBytes += testutil.Must(m.disk.Stat(path.Join(directory, name))).Size()
	}
	require.LessOrEqual(t, journalBytes, journalAmplification*int64(len(joinLeaves(retained.leaves)))+m.options.MaxFileBytes)
	m.requireIntactShards()
}
