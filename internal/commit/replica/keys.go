package replica

import (
	"sort"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ReadKeys returns the keys of at most limit published entries from start.
func (r *Replica) ReadKeys(start ct.LeafIndex, limit int) ([]ct.KeyRecord, error) {
	t, first, end := r.findKeys(&protocolpb.ReadKeys{Start: uint64(start), Limit: uint32(min(limit, ct.SegmentSize))})
	if first != ct.TreeSize(start) {
		return nil, ErrSealed
	}
	records := make([]ct.KeyRecord, 0, end-first)
	for entry := range t.iterateEntries(first, end) {
		records = append(records, entry.KeyRecord)
	}
	return records, nil
}

// encodeKeys returns the readable part of the requested keys, and the index of the first.
func (r *Replica) encodeKeys(request *protocolpb.ReadKeys) (encoded []byte, first uint64) {
	t, start, end := r.findKeys(request)
	filter := protocol.KeyFilter(request.OmittedPrefixes)
	encoded = filter.NewBuffer(int(end - start))
	for entry := range t.iterateEntries(start, end) {
		encoded = filter.AppendRecord(encoded, &entry.KeyRecord)
	}
	return encoded, uint64(start)
}

// findKeys returns the readable part [start, end) of the request. It lies in t, unless it is empty.
func (r *Replica) findKeys(request *protocolpb.ReadKeys) (t *tail, start, end ct.TreeSize) {
	current := r.getState()
	t, start, end = current.tail, ct.TreeSize(request.Start), current.published
	if request.IncludesUnpublished {
		end = t.end.Size()
	}
	end = min(end, start+ct.TreeSize(min(request.Limit, protocol.MaxReadKeyCount)))
	if start = max(start, t.base.Size()); start >= end {
		return t, start, start
	}
	skippedCount := sort.Search(max(0, int(end-start)-int(request.MinCount)), func(i int) bool {
		return t.findEntry(start+ct.TreeSize(i)).Timestamp >= ct.Timestamp(request.MinTimestamp)
	})
	return t, start + ct.TreeSize(skippedCount), end
}
