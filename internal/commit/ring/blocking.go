package ring

import (
	"context"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

// AdaptStore runs each request to store in a goroutine, which ends with ctx at the latest. post runs a callback as an event.
func AdaptStore(ctx context.Context, store BlockingStore, post func(callback func())) Store {
	return adaptedStore{ctx, store, post}
}

type adaptedStore struct {
	lifetime context.Context
	store    BlockingStore
	post     func(func())
}

func startRequest[Value any](s adaptedStore, timeout time.Duration, callback func(Value, error), request func(context.Context) (Value, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(s.lifetime, timeout)
		defer cancel()
		value, err := request(ctx)
		s.post(func() { callback(value, err) })
	}()
}

func (s adaptedStore) ListSlots(timeout time.Duration, callback func(map[int]Version, error)) {
	startRequest(s, timeout, callback, s.store.ListSlots)
}

func (s adaptedStore) GetSlot(slot, maxBytes int, timeout time.Duration, callback func(Object, error)) {
	startRequest(s, timeout, callback, func(ctx context.Context) (Object, error) { return s.store.GetSlot(ctx, slot, maxBytes) })
}

func (s adaptedStore) PutSlot(slot int, expected Tag, content Content, timeout time.Duration, callback func(Version, error)) {
	startRequest(s, timeout, callback, func(ctx context.Context) (Version, error) { return s.store.PutSlot(ctx, slot, expected, content) })
}

// Loop is an Environment with the real clock, for a goroutine that has no event loop.
type Loop struct {
	lifetime context.Context
	events   chan func()
}

// NewLoop returns a Loop whose requests end with ctx, which the caller must cancel eventually.
func NewLoop(ctx context.Context) *Loop { return &Loop{ctx, make(chan func())} }

// AdaptStore returns a Store whose callbacks run inside RunUntil.
func (l *Loop) AdaptStore(store BlockingStore) Store { return AdaptStore(l.lifetime, store, l.post) }

// Now implements Environment.
func (l *Loop) Now() time.Time { return time.Now() }

// Random implements Environment.
func (l *Loop) Random() uint64 { return rand.Uint64() }

// After implements Environment.
func (l *Loop) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.post(callback) })
}

func (l *Loop) post(callback func()) {
	select {
	case l.events <- callback:
	case <-l.lifetime.Done():
	}
}

// RunUntil runs callbacks until condition holds or the Loop's context ends.
func (l *Loop) RunUntil(condition func() bool) error {
	for !condition() {
		select {
		case event := <-l.events:
			event()
		case <-l.lifetime.Done():
			return l.lifetime.Err()
		}
	}
	return nil
}

// ReadState is a blocking Ring.Find. It writes nothing.
func ReadState(ctx context.Context, signer *ct.Signer, store BlockingStore, location string, hint uint64) (state State, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loop, isDone := NewLoop(ctx), false
	r := New(Options{Signer: signer, Store: loop.AdaptStore(store), Location: location, Environment: loop})
	r.Find(hint, func(found State, findErr error) { state, err, isDone = found, findErr, true })
	if loopErr := loop.RunUntil(func() bool { return isDone }); loopErr != nil {
		return State{}, loopErr
	}
	return state, err
}
