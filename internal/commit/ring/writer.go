package ring

import (
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Commit is a head and the entries that it adds. The Writer keeps its slices, which must not change.
type Commit struct {
	// Head is authenticated, and durable on a majority.
	Head protocol.Head
	// Frontier is opaque to the ring.
	Frontier []byte
	// Blocks holds the entries from Start to Head.Size, in blocks of package block. If Start exceeds the previous head's
	// size, the chain has a gap, and the bucket is incomplete until the tiles cover Start. A smaller one repeats entries.
	Start  ct.TreeSize
	Blocks [][]byte
	// Issuers has every issuer that the entries name, unless an entry below Start names it too.
	Issuers [][]byte
	// IsDiscontinuous means that Head may not extend the previous head (T7). The chain then starts at Start, as after a gap.
	IsDiscontinuous bool
}

// Writer appends the objects of one term. It repeats each PUT until it has a result.
type Writer struct {
	ring     *Ring
	callback func()

	claimNumber uint64
	// pending has the objects after confirmed, up to last.
	confirmed, last header
	pending         []*put
	// tags and writeTimes have an element for each slot.
	tags       []Tag
	writeTimes []time.Time

	coveredSize ct.TreeSize
	// isFirstHeadPrepared is set once the claim is confirmed, and replacedRuns has what the first head may carry forward.
	isFirstHeadPrepared bool
	replacedRuns        []Run

	// waitingBytes is the argument of SetWaitingBytes.
	waitingBytes int

	serviceTime, lastHeadTime time.Time
	isTimerSet, isClosed      bool
	err, lastError            error
}

// SetCallback sets the function that runs after a confirmation or a failure, and when CanAppend may
// have become true. It never runs inside a method of the Writer, nor after Close.
func (w *Writer) SetCallback(callback func()) { w.callback = callback }

// GetConfirmed returns the head and the number of the last confirmed object. At first, that is the claim.
func (w *Writer) GetConfirmed() (head protocol.Head, number uint64) {
	return w.confirmed.head, w.confirmed.number
}

// GetState returns what Find would, so that a successor on this node can claim without one. It returns
// false while a PUT has no result, and after a failure.
func (w *Writer) GetState() (State, bool) {
	if len(w.pending) > 0 || w.err != nil {
		return State{}, false
	}
	end := w.confirmed
	end.coverage = w.getCoverage()
	return w.ring.newState(end, slices.Clone(w.tags), w.serviceTime), true
}

// Err is nil, or ErrSuperseded once the Writer has stopped for good.
func (w *Writer) Err() error { return w.err }

// GetStallDuration returns the age of the oldest PUT that has no result, or zero.
func (w *Writer) GetStallDuration() time.Duration {
	if len(w.pending) == 0 {
		return 0
	}
	return w.ring.env.Now().Sub(w.pending[0].startTime)
}

// GetLastError returns the last error of a request since the last confirmation, or nil.
func (w *Writer) GetLastError() error { return w.lastError }

// Close stops all requests and callbacks. A PUT that was sent may still take effect.
func (w *Writer) Close() { w.isClosed = true }

// SetCoveredSize records that the bucket's tiles and issuers hold every entry below size. A smaller size
// than before means a loss of tiles, and may make the bucket incomplete.
func (w *Writer) SetCoveredSize(size ct.TreeSize) {
	w.last.coverage = w.getCoverage()
	w.coveredSize = size
	w.ring.env.After(0, w.notify)
}

// IsComplete reports whether the tiles and the chain hold every entry, and the last confirmed object says so.
func (w *Writer) IsComplete() bool {
	return w.confirmed.coverage.isComplete() && w.coveredSize >= w.confirmed.coverage.firstEntry
}

// IsCompletionUnrecorded reports whether the next object would be the first to say that the bucket is complete.
func (w *Writer) IsCompletionUnrecorded() bool {
	return !w.last.coverage.isComplete() && w.getCoverage().isComplete()
}

// IsFull reports whether the next head waits for the tiles (R7). A term's first head never does, nor one of an incomplete bucket.
func (w *Writer) IsFull() bool {
	c := w.getCoverage()
	return w.last.number > w.claimNumber && c.isComplete() && c.needsKeyOf(w.last.number+1, w.ring.options.SlotCount)
}

// SetWaitingBytes records the length of the entries that the next head will add.
func (w *Writer) SetWaitingBytes(length int) { w.waitingBytes = length }

// getInterval is halved for large objects. Their PUTs are few beside those of their
// tiles, and every millisecond holds many of the clients' connections.
func (w *Writer) getInterval() time.Duration {
	const largeObjectBytes = 512 << 10
	if w.waitingBytes >= largeObjectBytes {
		return w.ring.options.MinInterval / 2
	}
	return w.ring.options.MinInterval
}

// CanAppend reports whether Append may be called now. After false, the callback runs once that may have changed.
func (w *Writer) CanAppend() bool {
	options, number := w.ring.options, w.last.number+1
	if w.isStopped() || !w.isFirstHeadPrepared || len(w.pending) >= options.MaxInFlight || w.IsFull() {
		return false
	}
	// The object could become an orphan, and the chain's last header would then name entries that it has replaced.
	if len(w.pending) > 0 && w.confirmed.coverage.needsKeyOf(number, options.SlotCount) {
		return false
	}
	delay := selectLaterTime(w.lastHeadTime.Add(w.getInterval()), w.writeTimes[w.ring.getSlot(number)].Add(keyWriteInterval)).Sub(w.ring.env.Now())
	if delay > 0 && !w.isTimerSet {
		w.isTimerSet = true
		w.ring.env.After(delay, func() {
			w.isTimerSet = false
			w.notify()
		})
	}
	return delay <= 0
}

// Append sends the next object. It requires CanAppend.
func (w *Writer) Append(commit Commit) {
	size := commit.Head.Size
	if !w.CanAppend() || commit.Start > size {
		panic(fmt.Sprintf("ring object %d, with the entries from %d to %d, may not be appended", w.last.number+1, commit.Start, size))
	}
	next := w.newChild()
	next.head, next.frontier, next.headNumber = commit.Head, commit.Frontier, next.number
	next.behindReason, next.isOverridable = "", false
	if previousSize := w.last.head.Size; commit.IsDiscontinuous || commit.Start > previousSize || size < previousSize {
		next.coverage = next.coverage.restartAt(commit.Start)
	}
	if !next.coverage.isComplete() {
		// Half of the ring stays free, so that the writer does not wait as soon as the bucket is complete.
		next.coverage = next.coverage.dropThrough(func(e Extent) bool { return e.isReplacedBy(next.number, (w.ring.options.SlotCount+1)/2) })
	}
	var body [][]byte
	if size > next.coverage.getEnd() {
		next.coverage = next.coverage.extendTo(size, next.number)
		body = appendRun(nil, commit.Start, size, commit.Issuers, commit.Blocks...)
	}
	if w.last.number > w.claimNumber { // The submissions that have waited for a takeover follow its first head.
		w.lastHeadTime = w.ring.env.Now()
	}
	w.sendObject(next, body)
}

func (w *Writer) getCoverage() coverage { return w.last.coverage.setCoveredSize(w.coveredSize) }

// newChild returns a header that repeats the last one.
func (w *Writer) newChild() header {
	child := w.last
	child.reference, child.parentHash, child.anchor = reference{number: w.last.number + 1}, w.last.hash, w.confirmed.reference
	child.location, child.serviceTime, child.coverage = w.ring.location, w.serviceTime, w.getCoverage()
	return child
}

func (w *Writer) sendObject(h header, body [][]byte) {
	signer := w.ring.options.Signer
	var carried [][]byte
	h.coverage, carried = h.coverage.carryForward(h.number, w.ring.options.SlotCount, w.replacedRuns)
	parts := slices.Concat([][]byte{h.encode(signer, w.ring.env.Random())}, carried, body)
	slot := w.ring.getSlot(h.number)
	p := &put{writer: w, header: h, slot: slot, expected: w.tags[slot], content: Content{signer, parts}, startTime: w.ring.env.Now()}
	w.last, w.pending, w.replacedRuns = h, append(w.pending, p), nil
	p.send()
}

// confirmObjects confirms each acknowledged object that follows only confirmed ones (R5).
func (w *Writer) confirmObjects() {
	if !w.pending[0].isAcknowledged {
		return
	}
	for len(w.pending) > 0 && w.pending[0].isAcknowledged {
		w.confirmed = w.pending[0].header
		w.pending = slices.Delete(w.pending, 0, 1)
	}
	w.lastError = nil
	if w.confirmed.number > w.claimNumber {
		w.notify()
		return
	}
	w.loadReplacedRuns(func() {
		w.isFirstHeadPrepared = true
		w.notify()
	})
}

func (w *Writer) isStopped() bool { return w.isClosed || w.err != nil }

func (w *Writer) fail(err error) {
	if !w.isStopped() {
		w.err = err
		w.notify()
	}
}

func (w *Writer) notify() {
	if w.callback != nil && !w.isClosed {
		w.callback()
	}
}
