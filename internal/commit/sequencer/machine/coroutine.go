package machine

import (
	"iter"
	"time"
)

func newTakeover(parent *term, onTakeover func(error)) *takeover {
	t := &takeover{term: parent, onTakeover: onTakeover}
	t.resumeTakeover, t.stopTakeover = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		if err := t.takeOver(); err != nil {
			t.fail(err)
		} else {
			t.recordTakeover()
		}
	})
	return t
}

func (t *takeover) finishTakeover(err error) {
	if done := t.onTakeover; done != nil {
		t.onTakeover = nil
		done(err)
	}
}

func (t *takeover) recordTakeover() {
	const maxRecordedTakeovers = 16
	takeover := Takeover{
		Time: t.env.WallClock(), Epoch: t.epoch, Cause: t.cause, Duration: t.env.Now().Sub(t.startTime),
		Predecessor: t.adopted.Epoch.Owner, CommitGap: t.published.Timestamp.Time().Sub(t.adopted.Timestamp.Time()),
	}
	if t.machine.CountTakeover != nil {
		t.machine.CountTakeover(t.signer.Name, t.cause)
	}
	t.takeovers = append(t.takeovers[max(0, len(t.takeovers)+1-maxRecordedTakeovers):], takeover)
	t.logger.Info("took over", "epoch", t.epoch.Counter, "cause", t.cause, "duration", takeover.Duration,
		"tree_size", t.head.Size, "write_set", t.head.Membership.Members())
	t.hasTakenOver, t.requiredMembers = true, nil
	t.setProblem(nil)
	t.finishTakeover(nil)
	t.env.After(0, t.shard.advance)
}

// waitUntil suspends the takeover until condition holds. It reports false if the
// timeout passes or the term ends first.
func (t *takeover) waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := t.env.Now().Add(t.machine.extendTimeout(timeout)); t.err == nil && !condition(); {
		if t.env.Now().After(deadline) || !t.yield(struct{}{}) {
			return false
		}
	}
	return t.err == nil
}

// awaitResult suspends the takeover until the operation that start begins has a result.
func awaitResult[Value any](t *takeover, start func(callback func(Value, error))) (Value, error) {
	return startOperation(t, start)()
}

// startOperation calls start, and returns a function that suspends the takeover until there is a result.
func startOperation[Value any](t *takeover, start func(callback func(Value, error))) func() (Value, error) {
	var value, zero Value
	var err error
	isDone := false
	start(func(resultValue Value, resultErr error) {
		value, err, isDone = resultValue, resultErr, true
		t.shard.advance()
	})
	return func() (Value, error) {
		for !isDone {
			if !t.yield(struct{}{}) {
				return zero, t.err
			}
		}
		return value, err
	}
}
