package roots

import (
	"context"
	"errors"
	"sync/atomic"
)

// ErrNotSynchronized means that a Store may lack changes made on other nodes before this one started.
var ErrNotSynchronized = errors.New("the accepted roots have not been read from the lock")

// ErrReportMissing replaces a rejection that a root of an unread CCADB report could prevent.
var ErrReportMissing = errors.New("the chain's root may be in a CCADB report that the log has not read yet")

// Store holds the current Set. It is safe for concurrent use.
type Store struct {
	current atomic.Pointer[Set]
	// synchronized is closed once current may decide a submission.
	synchronized chan struct{}
	lacksReport  atomic.Bool
}

// NewStore returns a synchronized store that holds set.
func NewStore(set *Set) *Store {
	store := &Store{synchronized: make(chan struct{})}
	store.Replace(set)
	close(store.synchronized)
	return store
}

// Current returns the same pointer until the next Replace.
func (s *Store) Current() *Set { return s.current.Load() }

// Replace applies set to every submission parsed from now on.
func (s *Store) Replace(set *Set) { s.current.Store(set) }

// LacksReport reports whether no node has read one of the configured CCADB reports, so that
// later results of Current may lack accepted roots. Once it is false, it stays false.
func (s *Store) LacksReport() bool { return s.lacksReport.Load() }

// IsSynchronized reports whether later results of Current are the cluster's. It then stays true.
func (s *Store) IsSynchronized() bool {
	select {
	case <-s.synchronized:
		return true
	default:
		return false
	}
}

// WaitUntilSynchronized returns ErrNotSynchronized if ctx ends first.
func (s *Store) WaitUntilSynchronized(ctx context.Context) error {
	select {
	case <-s.synchronized:
	case <-ctx.Done():
	}
	if !s.IsSynchronized() {
		return ErrNotSynchronized
	}
	return nil
}
