package simulation

import (
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// newLeaf returns the entry with a serial number. Issuers change over time, so
// that some are known only from sealed entries.
func newLeaf(serial int) (ct.Leaf, ct.Issuer) {
	issuer := ct.NewIssuer(fmt.Appendf(nil, "issuer %100d", serial/8))
	entry := ct.Entry{Certificate: fmt.Appendf(nil, "certificate %d", serial), Chain: []ct.Fingerprint{issuer.Fingerprint}}
	return testutil.Must(entry.Encode()), issuer
}

// submit acts as a submit node whose index trails the log by indexLag entries.
func (h *host) submit(serial, indexLag int) {
	var caller *host
	if w := h.world; w.drawsCallers && w.drawChance(0.5) {
		caller = drawElement(w, w.hosts)
	}
	h.submitFrom(caller, serial, indexLag)
}

func newSubmissions(leaf ct.Leaf, watermark ct.TreeSize) machine.Submissions {
	return testutil.Must(machine.ParseSubmissions(testutil.Must(block.CompressAll(nil, []ct.Leaf{leaf})), []ct.TreeSize{watermark}))
}

// submitFrom lets the member on caller complete the publication, unless caller is nil.
func (h *host) submitFrom(caller *host, serial, indexLag int) {
	if !h.isRunning() {
		return
	}
	p, c := h.process, &h.world.checker
	leaf, issuer := newLeaf(serial)
	key, watermark := leaf.Key(), ct.TreeSize(max(0, len(c.entries)-indexLag))
	if index, isLogged := c.indexes[key]; isLogged && ct.TreeSize(index) < watermark {
		return
	}
	p.pendingSubmitCount++
	var member topology.NodeName
	if caller != nil {
		member = caller.name
	}
	p.machine.Submit(shardName, member, newSubmissions(leaf, watermark), []ct.Issuer{issuer}, func(answer machine.Answer, err error) {
		p.pendingSubmitCount--
		if err != nil || answer.Results[0].Outcome != machine.Committed && answer.Results[0].Outcome != machine.Unverified {
			return
		}
		if answer.Publication == nil {
			c.recordReceipt(receipt{key, answer.Results[0]})
			return
		}
		c.recordSignature(protocol.ParseCheckpoint(answer.Publication.GetPublish()).TreeHead)
		h.world.transmitBetween(h, caller, func() {
			if receiver := caller.process; receiver != nil {
				receiver.After(0, func() {
					if response, err := receiver.replicas.Handle(answer.Publication); err == nil && response.Refusal == protocolpb.Refusal_REFUSAL_NONE {
						c.recordReceipt(receipt{key, answer.Results[0]})
					}
				})
			}
		})
	})
}

func (h *host) submitNew() {
	h.world.checker.serialCount++
	h.submit(h.world.checker.serialCount, 0)
}

// readCheckpoint acts as a read node, and gives the result to the checker.
func (h *host) readCheckpoint() {
	if h.isRunning() {
		h.process.runCheckpointRead(func(protocol.CheckpointRead) { h.readCount++ })
	}
}

func (p *process) runCheckpointRead(onSuccess func(protocol.CheckpointRead)) {
	w := p.world
	read := protocol.CheckpointRead{Log: getSigner().Log, Head: p.lastRead.Head, Verified: p.lastRead.Verified}
	checkResult, isDone := w.checker.beginRead(), false
	var startCalls func([]protocol.Call)
	startCalls = func(calls []protocol.Call) {
		for _, call := range calls {
			p.CallMember(call.Member, call.Request, time.Second, func(response *protocolpb.Response, err error) {
				if err != nil || isDone {
					return
				}
				startCalls(read.HandleResponse(call, response))
				if isDone = read.IsComplete(); isDone {
					p.lastRead = read
					checkResult(read.Verified.TreeHead)
					onSuccess(read)
				}
			})
		}
	}
	startCalls(read.Start())
	if !read.Head.Exists() {
		for _, node := range w.nodes {
			startCalls(read.Query(protocol.WriteSet{node.Name}))
		}
	}
	p.lastRead.Head = protocol.Head{} // After a failure, search again.
}

// obtainReceipts submits until count further receipts exist, and reports whether
// that took less than timeout.
func (w *world) obtainReceipts(count int, timeout time.Duration) bool {
	target := w.checker.receiptCount + count
	return w.repeatUntil(timeout, func() bool { return w.checker.receiptCount >= target }, func() {
		if sequencer := w.findSequencer(); sequencer != nil {
			sequencer.submitNew()
		}
	})
}

// obtainCheckpoint reads on h until one read succeeds or timeout passes.
func (w *world) obtainCheckpoint(h *host, timeout time.Duration) bool {
	previousCount := h.readCount
	return w.repeatUntil(timeout, func() bool { return h.readCount > previousCount }, h.readCheckpoint)
}

func (w *world) repeatUntil(timeout time.Duration, condition func() bool, action func()) bool {
	for deadline := w.elapsed + timeout; w.elapsed < deadline && w.violation == nil; {
		action()
		if w.runUntil(100*time.Millisecond, condition) {
			return true
		}
	}
	return false
}
