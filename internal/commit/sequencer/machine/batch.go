package machine

import (
	"cmp"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// batchOverheadBytes makes empty batches count against the limits in bytes.
const batchOverheadBytes = 1024

// batch is the entries between two consecutive heads.
type batch struct {
	start ct.TreeSize
	// blocks holds the entries, as the submit nodes compressed them and the members store them.
	blocks []byte
	size   entrySize
	// issuers includes those of entries that no earlier batch of the term carries.
	issuers  [][]byte
	head     protocol.Head
	requests []*request
	// length is its cost, with the issuers and the overhead.
	length int
	times  BatchTimes
}

// BatchTimes has the time at which a batch completed each step of its commit.
type BatchTimes struct {
	Dequeued, Sequenced, Durable, Committed time.Time
}

// answerRequests requires that every checkpoint read covers b.
func (b *batch) answerRequests() {
	for _, r := range b.requests {
		r.done(Answer{Results: r.results, Times: b.times}, nil)
	}
	b.requests = nil
}

// cutBatch extends the tree by the queued submissions. Nothing ever undoes it:
// the batch is retried until it commits or the term ends.
func (t *term) cutBatch() {
	b := &batch{start: t.head.Size, length: batchOverheadBytes, times: BatchTimes{Dequeued: t.machine.readPreciseClock()}}
	// After a failover the first batch is empty, so that the last chunk of a copy can carry its head.
	if t.window != nil && (t.head.Epoch == t.epoch || t.cause == CauseNewMemberBoot) {
		t.dequeueRequests(b)
	}
	t.refreshSettings()
	now := t.refreshClock(t.head.Membership.Current)
	t.freezeIfDue(now)
	timestamp := max(t.head.Timestamp+1, now)
	checksum, err := t.sequenceRequests(b, timestamp)
	if err != nil {
		for _, r := range b.requests {
			t.refuseRequest(r)
		}
		t.window = nil
		t.fail(fmt.Errorf("a batch is corrupt in this node's memory: %w", err))
		return
	}
	t.advanceHead(timestamp, checksum)
	b.head, b.times.Sequenced = t.head, t.machine.readPreciseClock()
	t.batches, t.unpublishedBytes, t.lastBatchTime = append(t.batches, b), t.unpublishedBytes+b.length, t.env.Now()
}

// dequeueRequests moves as many requests to b as fit in one append to every follower, but at least one.
func (t *term) dequeueRequests(b *batch) {
	var size entrySize
	for issuersLength := 0; len(t.queue) > 0; {
		r := t.queue[0]
		issuersLength += r.issuersLength
		if len(b.requests) > 0 && t.getAppendLength(size.add(r.submissions.size))+issuersLength > t.machine.Limits.BatchBytes {
			break
		}
		b.requests, size = append(b.requests, t.dequeue()), size.add(r.submissions.size)
		t.lifecycle = max(t.lifecycle, r.lifecycle)
	}
	b.blocks = make([]byte, 0, size.compressed)
}

// sequenceRequests gives each submission of b a result, and appends the new entries to t.frontier. It returns the log's checksum after them.
func (t *term) sequenceRequests(b *batch, timestamp ct.Timestamp) (protocol.Checksum, error) {
	next, refusal := ct.LeafIndex(b.start), t.selectRefusal(timestamp)
	for _, r := range b.requests {
		r.results = make([]Result, 0, r.submissions.Count())
		for _, submitted := range r.submissions.blocks {
			first := next
			for _, key := range submitted.keys {
				result := t.sequenceSubmission(key, r.submissions.watermarks[len(r.results)], refusal, Result{Committed, next, timestamp})
				if r.results = append(r.results, result); result.Outcome == Committed && result.Index == next {
					next++
				}
			}
			if err := t.addBlock(b, submitted, r, first, next, timestamp); err != nil {
				return 0, err
			}
		}
		r.submissions, r.issuers = Submissions{}, nil
	}
	checksum := t.head.Checksum
	err := block.Scan(b.blocks, block.Hashes, func(content *block.Content) error {
		t.frontier.Append(0, content.Hashes...)
		checksum, b.size.uncompressed = checksum.Extend(content.Entries), b.size.uncompressed+len(content.Entries)
		return nil
	})
	if err == nil && t.frontier.Size() != ct.TreeSize(next) {
		err = fmt.Errorf("its blocks end at index %d, expected %d", t.frontier.Size(), next)
	}
	b.size.compressed = len(b.blocks)
	b.length += b.size.getCost()
	return checksum, err
}

// selectRefusal returns the result of every new entry of a batch, or nil if the batch accepts them.
func (t *term) selectRefusal(timestamp ct.Timestamp) *Result {
	switch {
	case t.lifecycle != protocol.Active:
		return &Result{Outcome: Frozen}
	case t.isPastFreezeTime(timestamp):
		return &Result{Outcome: Retry} // The freeze awaits clocks that agree.
	case len(t.head.Membership.Current) < min(2, t.getSettings().WriteSetSize):
		return &Result{Outcome: Retry} // An operator's recovery left a single copy.
	default:
		return nil
	}
}

// sequenceSubmission returns next, and records it, unless the log already holds key or refuses
// new entries. The index covers entries below the watermark, and the window the rest.
func (t *term) sequenceSubmission(key ct.DedupKey, watermark ct.TreeSize, refusal *Result, next Result) Result {
	if watermark < t.window.start {
		return Result{Outcome: StaleWatermark}
	}
	switch result, isDuplicate := t.window.get(key); {
	case isDuplicate:
		return result
	case next.Index == ct.MaxTreeSize:
		return Result{Outcome: Frozen}
	case refusal != nil:
		return *refusal
	}
	t.window.add(key, next)
	return next
}

// addBlock adds to b those entries of submitted that have received the indexes [first, end). The last results of r are theirs.
func (t *term) addBlock(b *batch, submitted submittedBlock, r *request, first, end ct.LeafIndex, timestamp ct.Timestamp) (err error) {
	if end == first {
		return nil
	}
	if results, next := r.results[len(r.results)-len(submitted.keys):], first; int(end-first) < len(results) {
		// A duplicate has a lower index than the next new entry.
		submitted, err = submitted.selectEntries(func(i int) bool {
			isNew := results[i].Outcome == Committed && results[i].Index == next
			if isNew {
				next++
			}
			return isNew
		})
		if err != nil {
			return err
		}
	}
	start := len(b.blocks)
	b.blocks = append(b.blocks, submitted.Block...)
	block.Block(b.blocks[start:]).Assign(first, timestamp)
	for _, fingerprint := range submitted.fingerprints {
		if issuer := r.issuers[fingerprint]; issuer.sentEpoch != t.epoch {
			issuer.sentEpoch = t.epoch
			b.issuers, b.length = append(b.issuers, issuer.der), b.length+len(issuer.der)
		}
	}
	return nil
}

// advanceHead sets t.head to the head of t.frontier.
func (t *term) advanceHead(timestamp ct.Timestamp, checksum protocol.Checksum) {
	membership, committedLifecycle := t.selectMembership(), t.head.CommittedLifecycle
	if t.record.Head.IsCreated() {
		committedLifecycle = max(committedLifecycle, t.record.Head.Lifecycle)
	}
	t.head = protocol.Head{
		TreeHead:      ct.TreeHead{Size: t.frontier.Size(), Root: t.frontier.Root(), Timestamp: timestamp},
		Epoch:         t.epoch,
		Checksum:      checksum,
		CommittedSize: max(t.head.CommittedSize, t.record.Head.Size),
		Membership:    membership,
		Lifecycle:     t.lifecycle,
		Settings:      t.head.Settings,

		Generation:         cmp.Or(t.claim.current, t.head.Generation),
		CommittedLifecycle: committedLifecycle,
		PinnedCheckpoint:   t.head.PinnedCheckpoint,
		AcceptedTimestamps: t.listAcceptedTimestamps(membership.Current),
		JoiningMembers:     t.listJoiningMembers(membership),

		IsGenerationInterrupted: t.claim.current != t.claim.proposed,
		MirrorRequirement:       t.head.MirrorRequirement.Advance(timestamp, t.record.Head.Timestamp, t.machine.HasMirror),
	}.Authenticate(t.signer)
	if membership.Next != nil {
		t.lastJointTimestamp = timestamp
	}
	t.latestHead = t.head
}
