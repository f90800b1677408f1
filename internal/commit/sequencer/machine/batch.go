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
	issuers [][]byte
	head    protocol.Head
	// frontier is that of head, if it needs a PUT. endsObject means that head was sent to the ring.
	frontier   []byte
	endsObject bool
	// isSwapped means that the lock has held head.
	isSwapped bool
	requests  []*request
	// length is its cost, with the issuers and the overhead.
	length int
	times  BatchTimes
	// appendDelay is the queue delay toward the member that made it durable.
	appendDelay time.Duration
}

// BatchTimes has the time at which a batch completed each step of its commit.
type BatchTimes struct {
	Dequeued, Sequenced, Durable, Mirrored, Committed time.Time
}

// answerRequests requires that every checkpoint read covers b.
func (b *batch) answerRequests() {
	for _, r := range b.requests {
		r.done(b.newAnswer(r, nil), nil)
	}
	b.requests = nil
}

// cutBatch extends the tree by the queued submissions. Nothing ever undoes it:
// the batch is retried until it commits or the term ends.
func (c *committer) cutBatch() {
	b := &batch{start: c.head.Size, length: batchOverheadBytes, times: BatchTimes{Dequeued: c.machine.readPreciseClock()}}
	// After a failover the first batch is empty, so that the last chunk of a copy can carry its head.
	if c.window != nil && (c.head.Epoch == c.epoch || c.cause.isRenewal()) {
		c.dequeueRequests(b)
	}
	c.refreshSettings()
	now := c.refreshClock(c.head.Membership.Current)
	c.freezeIfDue(now)
	timestamp := max(c.head.Timestamp+1, now)
	checksum, err := c.sequenceRequests(b, timestamp)
	if err != nil {
		for _, r := range b.requests {
			c.refuseRequest(r)
		}
		c.window = nil
		c.fail(fmt.Errorf("a batch is corrupt in this node's memory: %w", err))
		return
	}
	c.advanceHead(timestamp, checksum)
	b.head, b.times.Sequenced = c.head, c.machine.readPreciseClock()
	if c.mode.NeedsPut() {
		b.frontier = c.frontier.Encode()
	}
	c.batches, c.unpublishedBytes, c.lastBatchTime = append(c.batches, b), c.unpublishedBytes+b.length, c.env.Now()
}

// dequeueRequests moves as many requests to b as fit in one append to every follower, but at least one.
func (c *committer) dequeueRequests(b *batch) {
	c.firstDequeueTime = cmp.Or(c.firstDequeueTime, c.env.Now())
	var size entrySize
	for issuersLength := 0; c.hasDueRequest(); {
		r := c.queue[0]
		issuersLength += r.issuersLength
		if len(b.requests) > 0 && c.replicator.getAppendLength(size.add(r.submissions.size))+issuersLength > c.machine.Limits.BatchBytes {
			break
		}
		b.requests, size = append(b.requests, c.dequeue()), size.add(r.submissions.size)
		c.lifecycle = max(c.lifecycle, r.lifecycle)
		if r.suspendsSubmissions != nil {
			c.head.SuspendsSubmissions = *r.suspendsSubmissions
		}
		c.sealingLimit.chargeEntries(r.submissions.Count(), c.env.Now())
		r.roundDelay = c.computeRoundDelay(r)
	}
	b.blocks = make([]byte, 0, size.compressed)
}

// sequenceRequests gives each submission of b a result, and appends the new entries to c.frontier. It returns the log's checksum after them.
func (c *committer) sequenceRequests(b *batch, timestamp ct.Timestamp) (protocol.Checksum, error) {
	next, refusal := ct.LeafIndex(b.start), c.selectRefusal(timestamp)
	for _, r := range b.requests {
		r.results = make([]Result, 0, r.submissions.Count())
		for _, submitted := range r.submissions.blocks {
			first := next
			for _, key := range submitted.keys {
				result := c.sequenceSubmission(key, r.submissions.watermarks[len(r.results)], refusal, Result{Committed, next, timestamp})
				if r.results = append(r.results, result); result.Outcome == Committed && result.Index == next {
					next++
				}
			}
			if err := c.addBlock(b, submitted, r, first, next, timestamp); err != nil {
				return 0, err
			}
		}
		r.submissions, r.issuers = Submissions{}, nil
	}
	checksum := c.head.Checksum
	err := block.Scan(b.blocks, block.Hashes, func(content *block.Content) error {
		c.frontier.Append(0, content.Hashes...)
		checksum, b.size.uncompressed = checksum.Extend(content.Entries), b.size.uncompressed+len(content.Entries)
		return nil
	})
	if err == nil && c.frontier.Size() != ct.TreeSize(next) {
		err = fmt.Errorf("its blocks end at index %d, expected %d", c.frontier.Size(), next)
	}
	b.size.compressed = len(b.blocks)
	b.length += b.size.getCost()
	return checksum, err
}

// selectRefusal returns the result of every new entry of a batch, or nil if the batch accepts them.
func (c *committer) selectRefusal(timestamp ct.Timestamp) *Result {
	switch {
	case c.lifecycle != protocol.Active:
		return &Result{Outcome: Frozen}
	case c.head.SuspendsSubmissions:
		return &Result{Outcome: Suspended}
	case c.isPastFreezeTime(timestamp):
		return &Result{Outcome: Retry} // The freeze awaits clocks that agree.
	case len(c.head.Membership.Current) < min(2, c.getSettings().WriteSetSize):
		return &Result{Outcome: Retry} // An operator's recovery left a single copy.
	default:
		return nil
	}
}

// sequenceSubmission returns next, and records it, unless the log already holds key or refuses
// new entries. The index covers entries below the watermark, and the window the rest.
func (c *committer) sequenceSubmission(key ct.DedupKey, watermark ct.TreeSize, refusal *Result, next Result) Result {
	if watermark < c.window.start {
		return Result{Outcome: StaleWatermark}
	}
	switch result, isDuplicate := c.window.get(key); {
	case isDuplicate:
		return result
	case next.Index == ct.MaxTreeSize:
		return Result{Outcome: Frozen}
	case refusal != nil:
		return *refusal
	}
	c.window.add(key, next)
	return next
}

// addBlock adds to b those entries of submitted that have received the indexes [first, end). The last results of r are theirs.
func (c *committer) addBlock(b *batch, submitted submittedBlock, r *request, first, end ct.LeafIndex, timestamp ct.Timestamp) (err error) {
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
		if issuer := r.issuers[fingerprint]; issuer.sentEpoch != c.epoch {
			issuer.sentEpoch = c.epoch
			b.issuers, b.length = append(b.issuers, issuer.der), b.length+len(issuer.der)
		}
	}
	return nil
}

// advanceHead sets c.head to the head of c.frontier.
func (c *committer) advanceHead(timestamp ct.Timestamp, checksum protocol.Checksum) {
	membership, committedLifecycle := c.selectMembership(), c.head.CommittedLifecycle
	if c.record.Head.IsCreated() {
		committedLifecycle = max(committedLifecycle, c.record.Head.Lifecycle)
	}
	c.head = protocol.Head{
		TreeHead:      ct.TreeHead{Size: c.frontier.Size(), Root: c.frontier.Root(), Timestamp: timestamp},
		Epoch:         c.epoch,
		Checksum:      checksum,
		CommittedSize: max(c.head.CommittedSize, c.record.Head.Size),
		Membership:    membership,
		Lifecycle:     c.lifecycle,
		Settings:      c.head.Settings,
		Mirror:        c.advanceMirrorState(),

		Generation:         cmp.Or(c.claim.current, c.head.Generation),
		CommittedLifecycle: committedLifecycle,
		StatusTimestamp:    c.head.GetNextStatusTimestamp(c.lifecycle, timestamp),
		PinnedCheckpoint:   c.head.PinnedCheckpoint,
		AcceptedTimestamps: c.listAcceptedTimestamps(membership.Current),
		JoiningMembers:     c.listJoiningMembers(membership),

		SuspendsSubmissions:     c.head.SuspendsSubmissions,
		MonitoredLocation:       c.selectMonitoredLocation(),
		IsGenerationInterrupted: c.claim.current != c.claim.proposed,
		MirrorRequirement:       c.head.MirrorRequirement.Advance(timestamp, c.record.Head.Timestamp, c.machine.HasMirror),
	}.Authenticate(c.signer)
	if membership.Next != nil {
		c.lastJointTimestamp = timestamp
	}
	c.latestHead = c.head
}
