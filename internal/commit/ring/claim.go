package ring

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// Claim is the first object of a term. It repeats its parent's head.
type Claim struct {
	// Epoch is that of the State, or has a higher counter.
	Epoch protocol.Epoch
	// Restriction is merged with that of the State.
	Restriction protocol.Restriction
	// BehindReason, unless empty, is the RestoreEvidence of every State until the next head. The
	// State's own RestoreEvidence is recorded in any case.
	BehindReason string
}

// Claim appends a claim after the end in state (R3), and yields the term's Writer once that is confirmed. The
// error is ErrSuperseded if state is out of date. After ErrTimeout, the claim may still take effect.
func (r *Ring) Claim(state State, claim Claim, callback func(*Writer, error)) {
	if err := checkClaim(state, claim); err != nil {
		r.env.After(0, func() { callback(nil, err) })
		return
	}
	w := &Writer{
		ring: r, confirmed: state.end, last: state.end, claimNumber: state.Number + 1, coveredSize: state.CoveredSize,
		tags: slices.Clone(state.tags), writeTimes: make([]time.Time, len(state.tags)), serviceTime: state.serviceTime,
	}
	w.callback = func() {
		w.callback = nil
		if w.err != nil {
			callback(nil, w.err)
		} else {
			callback(w, nil)
		}
	}
	timeout := AnswerTimeout
	if state.end.coverage.needsKeyOf(w.claimNumber+1, r.options.SlotCount) {
		timeout = maxRequestTimeout // Whole objects must be read and carried forward.
	}
	r.env.After(timeout, func() {
		if !w.isFirstHeadPrepared {
			w.fail(newTimeoutError(w.lastError))
		}
	})
	state.addEvidence(claim.BehindReason, false)
	w.loadReplacedRuns(func() {
		next := w.newChild()
		next.epoch, next.restriction = claim.Epoch, state.Restriction.Merge(claim.Restriction)
		next.behindReason, next.isOverridable = state.RestoreEvidence, state.IsOverridable
		w.sendObject(next, nil)
	})
}

func checkClaim(state State, claim Claim) error {
	switch {
	case state.HasMissingKeys || !state.Exists:
		return errors.New("keys of the ring are missing")
	case !state.Epoch.Admits(claim.Epoch):
		return fmt.Errorf("%w: it has epoch %s, and the claim has %s", ErrSuperseded, state.Epoch, claim.Epoch)
	default:
		return nil
	}
}

// loadReplacedRuns reads the object that the next one replaces, if the tiles lack its entries, and then calls done.
// A claim and a first head carry those entries forward, because no tile can be uploaded until a term has signed (R7).
func (w *Writer) loadReplacedRuns(done func()) {
	number := w.last.number + 1
	if !w.getCoverage().needsKeyOf(number, w.ring.options.SlotCount) {
		done()
		return
	}
	slot := w.ring.getSlot(number)
	w.readWholeObject(slot, func(object Object) {
		if object.Tag != w.tags[slot] {
			w.fail(fmt.Errorf("%w: key %d has changed", ErrSuperseded, slot))
			return
		}
		if h, runs, err := parseObject(w.ring.options.Signer, object.Content); err == nil && h.ringID == w.last.ringID {
			w.replacedRuns = runs
		}
		done()
	})
}

// readWholeObject repeats the request after doubling delays, while the earlier attempts continue, until one succeeds.
func (w *Writer) readWholeObject(slot int, onSuccess func(Object)) {
	var isAnswered bool
	var sendAttempt func(delay time.Duration)
	sendAttempt = func(delay time.Duration) {
		if isAnswered || w.isStopped() {
			return
		}
		w.ring.options.Store.GetSlot(slot, MaxObjectBytes, maxRequestTimeout, func(object Object, err error) {
			switch {
			case isAnswered || w.isStopped():
			case err != nil:
				w.lastError = err
			default:
				isAnswered = true
				onSuccess(object)
			}
		})
		w.ring.env.After(delay, func() { sendAttempt(2 * delay) })
	}
	sendAttempt(hedgeDelay)
}
