package roots

import (
	"context"
	"errors"
	"sync/atomic"
)

// ErrNotSynchronized means that a Store may lack changes made on other nodes before this one started.
var ErrNotSynchronized = errors.New("the accepted roots have not been read from the lock")

// Store holds the current Set. It is safe for concurrent use.
type Store struct {
	current atomic.Pointer[Set]
	// synchronized is closed once current may decide a submission.
	synchronized chan struct{}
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
