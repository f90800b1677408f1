package machine

import (
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// window maps the keys of all entries from start on, pending ones included, to
// their results. It holds two generations, and drops the older when the newer is
// full, so its size does not depend on the tree's.
type window struct {
	limit        WindowLimit
	start        ct.TreeSize
	older, newer *keyTable
}

// newWindow indexes records, which a storage node supplied and start at start.
func newWindow(limit WindowLimit, start ct.TreeSize, records []ct.KeyRecord) *window {
	w := &window{limit: limit, start: start, older: newKeyTable(Unverified, ct.LeafIndex(start), len(records))}
	for _, record := range records {
		w.older.add(record)
	}
	w.newer = newKeyTable(Committed, ct.LeafIndex(start)+ct.LeafIndex(len(records)), 0)
	return w
}

func (w *window) get(key ct.DedupKey) (Result, bool) {
	result, isFound := w.newer.get(key)
	if !isFound {
		result, isFound = w.older.get(key)
	}
	return result, isFound
}

// add records the entry that follows all others.
func (w *window) add(key ct.DedupKey, result Result) {
	count := len(w.newer.records)
	if count >= w.limit.MaxKeyCount ||
		count >= w.limit.MinKeyCount && result.Timestamp-w.newer.records[0].Timestamp >= ct.Timestamp(w.limit.Duration.Milliseconds()) {
		w.older, w.newer = w.newer, newKeyTable(Committed, result.Index, min(count+count/4, w.limit.MaxKeyCount))
		w.start = ct.TreeSize(w.older.start)
	}
	w.newer.add(ct.KeyRecord{Key: key, Timestamp: result.Timestamp})
}

// readWindow asks f for the most recent unsealed keys of the adopted tail. The first complete answer becomes t.window.
func (t *takeover) readWindow(f *follower) {
	size, limit := t.adopted.Size, t.machine.Limits.LoadedWindow
	start := size - min(size, ct.TreeSize(limit.MaxKeyCount))
	if !f.acceptsBlocks {
		start = max(start, size-min(size, ct.SegmentSize)) // Its release returns no more keys.
	}
	read := &protocolpb.ReadKeys{
		Start: uint64(start), Limit: uint32(size - start), IncludesUnpublished: !t.published.Exists(), MinCount: uint32(limit.MinKeyCount),
		MinTimestamp: uint64(t.adopted.Timestamp - min(t.adopted.Timestamp, ct.Timestamp(limit.Duration.Milliseconds()))),
	}
	t.replicator.callFollower(f, &protocolpb.Request{Operation: &protocolpb.Request_ReadKeys{ReadKeys: read}}, func(response *protocolpb.Response, err error) {
		if err != nil || t.committer.window != nil {
			return
		}
		first := ct.TreeSize(response.Start)
		if records, err := protocol.ParseKeyRecords(response.Content, protocol.AllKeys); err == nil && first+ct.TreeSize(len(records)) == size {
			t.committer.window = newWindow(t.machine.Limits.Window, first, records)
		}
	})
}

// prefetchWindow asks the local member as soon as it holds the adopted tail, so that submissions are
// appended during the first commit. Only a later epoch can replace that tail, and then no further batch becomes durable.
func (t *takeover) prefetchWindow() {
	if t.committer.window != nil || t.hasPrefetchedWindow || t.cause == CauseCreation || t.cause == CauseOperatorRecovery {
		return
	}
	if local := t.replicator.findFollower(t.machine.Name); local != nil && local.isBound && local.verifiedSize >= t.adopted.Size {
		t.hasPrefetchedWindow = true
		t.readWindow(local)
	}
}

// loadWindow waits for t.window after the first publication, which starts the service.
func (t *takeover) loadWindow() error {
	isLoaded := func() bool { return t.committer.window != nil }
	// The keys delay later responses on their connection, so the members are asked one by one, from the local one on.
	const hedgeDelay = 50 * time.Millisecond
	sources := t.replicator.filterFollowers(t.replicator.holdsCheckpoint(t.published))
	localIndex := max(0, slices.Index(sources, t.replicator.findFollower(t.machine.Name)))
	for _, f := range slices.Concat(sources[localIndex:], sources[:localIndex]) {
		t.readWindow(f)
		if t.waitUntil(hedgeDelay, isLoaded) || t.err != nil {
			break
		}
	}
	if !t.waitUntil(heartbeatTimeout, isLoaded) {
		return errors.New("waiting for a member to supply the recent deduplication keys")
	}
	return nil
}
