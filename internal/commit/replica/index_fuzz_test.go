package replica

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func FuzzSnapshotRows(f *testing.F) {
	const entryCount, entryLength = 5, 3
	row := make([]byte, rowLength)
	binary.BigEndian.PutUint32(row[rowLengthOffset:], entryLength)
	for _, relocation := range []*protocolpb.Relocation{{Start: 1, End: 2}, {Start: 2, End: 1}, {Start: 5, End: 6}} {
		record := &protocolpb.WALRecord{
			Extents:  []*protocolpb.Extent{{File: 1, Length: entryCount * entryLength}},
			Snapshot: &protocolpb.Snapshot{Relocations: []*protocolpb.Relocation{relocation}},
		}
		f.Add(testutil.Must(proto.Marshal(record)), append(bytes.Repeat(row, entryCount), make([]byte, entryLength)...))
	}
	f.Fuzz(func(t *testing.T, metadata, payload []byte) {
		record := &protocolpb.WALRecord{}
		if proto.Unmarshal(metadata, record) != nil || record.Snapshot == nil {
			t.Skip()
		}
		parsed, err := newTail(rootTree{tileHeight: 1}, 0).extendFromSnapshot(record, wal.Record{Payload: payload})
		if err != nil {
			require.ErrorIs(t, err, wal.ErrCorrupt)
			return
		}
		require.True(t, bytes.HasPrefix(payload, parsed.encodeRows(0)), "the rows do not round-trip")
	})
}
