package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

// lock is a register with compare-and-swap. Requests and responses cross the
// faulty network, which makes results ambiguous.
type lock struct {
	value   []byte
	history [][]byte
	// leaderlessUntil delays the requests, as an election does.
	leaderlessUntil time.Duration
	// syncDelay precedes each request.
	syncDelay time.Duration
}

func (p *process) callLock(id ct.LogID, timeout time.Duration, callback func([]byte, error), apply func(*lock)) {
	w, finish := p.world, withTimeout(p, timeout, callback)
	if p.isLockBlocked {
		return
	}
	execute := func() {
		register := cmp.Or(w.otherLocks[id], p.staleLock, &w.lock)
		apply(register)
		value := register.value
		if w.network.siteRoundTrip > 0 { // The lock's leader is on the caller's host, and needs another site.
			w.schedule(w.network.siteRoundTrip, func() { finish(value, nil) })
			return
		}
		w.transmit(func() { finish(value, nil) })
	}
	w.transmit(func() {
		if remaining := max(w.lock.syncDelay, w.lock.leaderlessUntil-w.elapsed); remaining > 0 {
			w.schedule(remaining, execute)
		} else {
			execute()
		}
	})
}

func (p *process) GetRecord(id ct.LogID, timeout time.Duration, callback func([]byte, error)) {
	p.callLock(id, timeout, callback, func(*lock) {})
}

func (p *process) SwapRecord(id ct.LogID, expected [][]byte, next []byte, timeout time.Duration, callback func([]byte, error)) {
	p.callLock(id, timeout, callback, func(register *lock) {
		if slices.ContainsFunc(expected, func(value []byte) bool { return bytes.Equal(register.value, value) }) {
			register.value, register.history = next, append(register.history, next)
			if id == getSigner().ID {
				p.world.checker.recordCommit(next)
			}
		}
	})
}
