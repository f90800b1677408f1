package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestKeyReadSkipsOldEntriesButKeepsMinCount(t *testing.T) {
	m := newMember(t, 1)
	m.openShards(m.logs...)
	m.sendRound(m.logs[0].buildAppend(0, 10, true))
	m.runTasks()
	r := m.Get("shard0")
	for index := range ct.TreeSize(10) {
		r.getState().tail.findEntry(index).Timestamp = ct.Timestamp(100 + index/2)
	}
	for _, test := range []struct{ minTimestamp, minCount, expectedStart uint64 }{{0, 0, 1}, {103, 0, 6}, {103, 6, 4}, {200, 3, 7}, {200, 50, 1}} {
		request := &protocolpb.ReadKeys{Start: 1, Limit: 9, IncludesUnpublished: true, MinTimestamp: test.minTimestamp, MinCount: uint32(test.minCount)}
		_, start, end := r.findKeys(request)
		require.Equal(t, []ct.TreeSize{ct.TreeSize(test.expectedStart), 10}, []ct.TreeSize{start, end}, "%+v", test)
	}
}
