package machine

import (
	"cmp"
	"fmt"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// isEarlyFenceDue reports whether this node is the first successor of a silent one, and is waiting
// for the lock, which that node has probably led.
func (s *shard) isEarlyFenceDue() bool {
	// The read began at the previous tick, which may be slightly less than pollInterval ago.
	isLockSlow := !s.readStartTime.IsZero() && s.env.Now().Sub(s.readStartTime) >= pollInterval/2
	return isLockSlow && s.machine.isSilent(s.latestEpoch.Owner, silenceTimeout) && s.computeStagger() == 0 &&
		s.latestHead.Membership.HasMajority(s.isRecovered)
}

// takeOverWithEarlyFence has the steps of takeOver, but fences while the lock elects a leader, and
// appends during the claim. Neither needs a claimed epoch, just as after a rollback of the lock.
// Nothing is appended before the record is checked, or committed before the claim.
// See journal/distant-failover.md.
func (t *takeover) takeOverWithEarlyFence() error {
	knownHead, awaitRecord := t.latestHead, startOperation(t, func(callback func([]byte, error)) {
		t.readLock(func(encoded []byte, err error) {
			t.hasLockAnswered = err == nil
			callback(encoded, err)
		})
	})
	if err := t.learnBootIDs(); err != nil {
		return err
	}
	if err := t.prepareRing(); err != nil {
		return err
	}
	// Another standby may claim the next counter meanwhile. With equal counters, both takeovers would fail.
	t.epoch = t.newEpoch()
	t.epoch.Counter++
	reports, err := t.fenceTwice()
	if err != nil {
		return err
	}
	adopted := reports.FindLatestHead(protocol.Head{})
	if err := t.adoptTail(reports, adopted); err != nil {
		return err
	}
	t.prefetchWindow()
	encoded, err := awaitRecord()
	if err != nil {
		return fmt.Errorf("waiting for the lock: %w", err)
	}
	if t.record, err = t.observeRecord(encoded); err != nil {
		return err
	}
	if err := t.checkOrdinaryFailover(reports, adopted); err != nil {
		return err
	}
	t.detectLockRollback(knownHead)
	if selected, err := t.selectHead(reports, adopted); err != nil || selected.TreeHead != adopted.TreeHead || selected.Epoch != adopted.Epoch {
		return cmp.Or(err, fmt.Errorf("%w: the ring is ahead of the write set", errSuperseded))
	}
	t.committer.isCommitWithheld = true
	t.cutFirstBatch()
	for t.record.Epoch != t.epoch {
		if err := t.swapEpoch(t.epoch); err != nil {
			return err
		}
		if err := t.checkOrdinaryFailover(reports, adopted); err != nil {
			return err
		}
	}
	t.committer.isCommitWithheld = false
	return t.awaitService()
}

// checkOrdinaryFailover requires a running majority whose tail extends t.record. Any other case
// is left to a later takeover, which claims its epoch first.
func (t *takeover) checkOrdinaryFailover(reports protocol.Reports, adopted protocol.Head) error {
	committed := t.record.Head
	isExtended := committed.IsCreated() && !committed.IsAfter(adopted) && adopted.Covers(committed.TreeHead) && adopted.Generation == committed.Generation
	if isExtended && t.record.Epoch.Admits(t.epoch) && adopted.Covers(t.restriction.RequiredHead) && adopted.Membership.HasMajority(reports.IsTrusted) {
		return nil
	}
	return fmt.Errorf("%w, or the takeover must start with a claim: the lock holds epoch %v", errSuperseded, t.record.Epoch)
}
