package simulation

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type receipt struct {
	key ct.DedupKey
	machine.Result
}

// checker holds the one history that everything signed, returned or readable must
// agree with. Each observation is checked in the step that makes it.
type checker struct {
	world *world
	// entries are those that any member has ever made readable. roots[n] is the
	// root of the first n.
	entries  []ct.Leaf
	roots    []ct.Hash
	frontier tree.Frontier
	indexes  map[ct.DedupKey]ct.LeafIndex

	committedHeads map[ct.TreeHead]protocol.Head
	// Signatures and receipts are pending until entries reaches them.
	pendingSignatures []ct.TreeHead
	pendingReceipts   []receipt
	lastSigned        ct.TreeHead
	// visible is the least that a checkpoint read starting now must return.
	visible ct.TreeHead
	// allowsStaleReads is set while two running majorities may exist. The ring keeps them from forking, but not from serving.
	allowsStaleReads bool
	// isBucketIntact enables checkBucket. requiresCompleteBucket is set while nothing may cause a gap.
	isBucketIntact, requiresCompleteBucket bool

	serialCount, receiptCount, readCount int
}

func newChecker(w *world) checker {
	return checker{
		world: w, roots: []ct.Hash{tree.ComputeRoot(nil)},
		indexes: map[ct.DedupKey]ct.LeafIndex{}, committedHeads: map[ct.TreeHead]protocol.Head{},
	}
}

func (c *checker) recordCommit(encodedRecord []byte) {
	head := testutil.Must(protocol.ParseLockRecord(encodedRecord)).Head
	c.committedHeads[head.TreeHead] = head
}

func (c *checker) recordSignature(head ct.TreeHead) {
	switch {
	case head == c.lastSigned:
		return
	case !c.committedHeads[head].Exists():
		c.world.failf("I2: checkpoint of size %d was signed without a commit", head.Size)
	case head.Timestamp.Time().After(c.world.now().Add(2 * time.Second)):
		c.world.failf("checkpoint timestamp %v is in the future", head.Timestamp.Time())
	case head.Timestamp >= c.lastSigned.Timestamp && head.Size < c.lastSigned.Size,
		head.Timestamp <= c.lastSigned.Timestamp && head.Size > c.lastSigned.Size:
		c.world.failf("P2: timestamps and sizes of checkpoints %v and %v disagree", head, c.lastSigned)
	case head.Timestamp > c.lastSigned.Timestamp:
		c.lastSigned = head
		c.checkBucket(c.committedHeads[head])
	}
	c.pendingSignatures = append(c.pendingSignatures, head)
	c.checkPending()
}

func (c *checker) recordReceipt(r receipt) {
	c.receiptCount++
	c.visible.Size = max(c.visible.Size, ct.TreeSize(r.Index)+1)
	c.pendingReceipts = append(c.pendingReceipts, r)
	c.checkPending()
	if c.world.drawChance(0.3) {
		c.world.schedule(0, drawElement(c.world, c.world.hosts).readCheckpoint)
	}
}

func (c *checker) checkPending() {
	c.pendingSignatures = slices.DeleteFunc(c.pendingSignatures, func(head ct.TreeHead) bool {
		isKnown := int(head.Size) <= len(c.entries)
		if isKnown && c.roots[head.Size] != head.Root {
			c.world.failf("P2: checkpoint of size %d forks the log", head.Size)
		}
		return isKnown
	})
	c.pendingReceipts = slices.DeleteFunc(c.pendingReceipts, func(r receipt) bool {
		isKnown := int(r.Index) < len(c.entries)
		if isKnown && (c.entries[r.Index].Key() != r.key || c.entries[r.Index].Timestamp() != r.Timestamp) {
			c.world.failf("P1: the receipt for index %d names another entry", r.Index)
		}
		return isKnown
	})
}

// beginRead returns the check for the result of a checkpoint read that starts now.
func (c *checker) beginRead() func(ct.TreeHead) {
	minimum, allowsStaleResult := c.visible, c.allowsStaleReads
	return func(result ct.TreeHead) {
		if !allowsStaleResult && !c.allowsStaleReads && (result.Size < minimum.Size || result.Timestamp < minimum.Timestamp) {
			c.world.failf("P1: read size %d at timestamp %d after size %d and timestamp %d were visible",
				result.Size, result.Timestamp, minimum.Size, minimum.Timestamp)
		}
		c.readCount++
		c.visible = ct.TreeHead{Size: max(c.visible.Size, result.Size), Timestamp: max(c.visible.Timestamp, result.Timestamp)}
	}
}

// checkReplica reads the entries that have become readable on p.
func (c *checker) checkReplica(p *process) {
	base, published := p.getReplica().Bounds()
	if _, err := p.getReplica().ReadEntries(ct.LeafIndex(published), published+1); !errors.Is(err, replica.ErrUnpublished) || published > c.lastSigned.Size {
		c.world.failf("I4: %s serves entries beyond the signed size %d", p.name, c.lastSigned.Size)
	}
	if published <= p.checkedSize {
		return
	}
	content, err := p.getReplica().ReadEntries(ct.LeafIndex(max(base, p.checkedSize)), published)
	if err != nil {
		return // The member has detected a flipped bit, and restarts.
	}
	leaves, err := ct.ParseLeaves(content)
	if err != nil {
		c.world.failf("P3: %s serves malformed entries: %v", p.name, err)
	}
	for _, leaf := range leaves {
		c.recordEntry(p, leaf)
	}
	if c.world.violation != nil {
		return
	}
	for _, leaf := range c.entries[p.checkedSize:published] {
		for fingerprint := range leaf.Fingerprints() {
			read := &protocolpb.Request_ReadIssuerFingerprint{ReadIssuerFingerprint: fingerprint[:]}
			response, err := p.replicas.Handle(&protocolpb.Request{Shard: string(shardName), Operation: read})
			if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, errDiskFault) {
				return // As above, the member restarts.
			}
			if testutil.Must(response, err).Content == nil {
				c.world.failf("%s lacks the issuer of entry %d", p.name, leaf.Index())
			}
		}
	}
	p.checkedSize = published
	c.checkPending()
}

func (c *checker) recordEntry(p *process, leaf ct.Leaf) {
	if index := int(leaf.Index()); index != len(c.entries) {
		if index > len(c.entries) || !bytes.Equal(c.entries[index].Bytes(), leaf.Bytes()) {
			c.world.failf("P3: %s serves other bytes at index %d", p.name, index)
		}
		return
	}
	if earlier, isLogged := c.indexes[leaf.Key()]; isLogged {
		c.world.failf("P5: one certificate has indexes %d and %d", earlier, leaf.Index())
	}
	c.frontier.Append(0, leaf.Hash())
	c.entries, c.roots, c.indexes[leaf.Key()] = append(c.entries, leaf), append(c.roots, c.frontier.Root()), leaf.Index()
}

// checkProgress requires that writes and reads resume, and that everything signed
// or returned has become readable.
func (c *checker) checkProgress() {
	w := c.world
	if !w.obtainReceipts(1, 30*time.Second) {
		w.failf("P4: no receipt within 30 s of the last fault")
	}
	for _, h := range w.hosts {
		if h.isRunning() && !w.obtainCheckpoint(h, 10*time.Second) {
			w.failf("%s cannot read the checkpoint", h.name)
		}
	}
	if !w.runUntil(10*time.Second, func() bool {
		return len(c.pendingReceipts)+len(c.pendingSignatures) == 0 &&
			!slices.ContainsFunc(w.hosts, func(h *host) bool { return h.isRunning() && h.process.pendingSubmitCount != 0 })
	}) {
		w.failf("P1, P4: %d receipts and %d checkpoints are not in the log, or a submission was not answered exactly once",
			len(c.pendingReceipts), len(c.pendingSignatures))
	}
}
