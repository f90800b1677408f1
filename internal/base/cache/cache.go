// Package cache provides an LRU cache that is bounded in bytes and coalesces
// concurrent loads of one key.
package cache

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// entryOverhead approximates the bytes of a key, a list element and a map slot.
	entryOverhead = 256
	// maxPendingLoads bounds the loads that outlast their callers.
	maxPendingLoads = 1024
)

var errTooManyLoads = fmt.Errorf("%d loads are pending", maxPendingLoads)

// Cache maps keys to immutable values. Errors are not cached.
type Cache[K comparable, V any] struct {
	capacity     int
	measureValue func(V) int

	mutex   sync.Mutex
	size    int
	entries *simplelru.LRU[K, V]
	loads   map[K]*pendingLoad[V]
}

type pendingLoad[V any] struct {
	// Closing done publishes the other fields.
	done       chan struct{}
	value      V
	isCanceled bool
	err        error
}

// New returns a cache of capacity bytes. measureValue returns the bytes that a
// value retains.
func New[K comparable, V any](capacity int, measureValue func(V) int) *Cache[K, V] {
	c := &Cache[K, V]{capacity: capacity, measureValue: measureValue, loads: map[K]*pendingLoad[V]{}}
	// NewLRU fails only for an entry limit below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, value V) { c.size -= measureValue(value) + entryOverhead })
	return c
}

// NewBytes returns a cache of byte slices.
func NewBytes[K comparable](capacity int) *Cache[K, []byte] {
	return New[K](capacity, func(value []byte) int { return cap(value) })
}

// Get returns the cached value of key, or calls load and caches its result.
func (c *Cache[K, V]) Get(ctx context.Context, key K, load func() (V, error)) (V, error) {
	return c.GetOrUpdate(ctx, key, func(V) bool { return true }, func(V) (V, error) { return load() })
}

// Peek returns the cached value of key, without loading it or marking it as used.
func (c *Cache[K, V]) Peek(key K) (value V, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries.Peek(key)
}

// GetOrUpdate returns the cached value of key if it satisfies isSufficient.
// Otherwise it caches and returns the result of update, which receives the cached
// value or the zero value. One update runs at a time for each key, in its own
// goroutine, so that the call ends with ctx even if update is blocked on a disk. Its
// error goes to all waiting callers, unless the ctx of its own caller has ended.
func (c *Cache[K, V]) GetOrUpdate(ctx context.Context, key K, isSufficient func(V) bool, update func(V) (V, error)) (V, error) {
	var zero V
	for {
		c.mutex.Lock()
		value, isCached := c.entries.Get(key)
		if isCached && isSufficient(value) {
			c.mutex.Unlock()
			return value, nil
		}
		load, isShared := c.loads[key]
		if !isShared && len(c.loads) < maxPendingLoads {
			load = &pendingLoad[V]{done: make(chan struct{}), value: value}
			c.loads[key] = load
			go c.runLoad(ctx, key, load, update)
		}
		c.mutex.Unlock()
		if load == nil {
			return zero, errTooManyLoads
		}
		select {
		case <-load.done:
			if !isShared || load.err != nil && !load.isCanceled {
				return load.value, load.err
			}
		case <-ctx.Done():
			return zero, ctx.Err()
		}
	}
}

func (c *Cache[K, V]) runLoad(ctx context.Context, key K, load *pendingLoad[V], update func(V) (V, error)) {
	defer close(load.done)
	load.value, load.err = update(load.value)
	load.isCanceled = ctx.Err() != nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loads, key)
	if load.err != nil {
		return
	}
	c.entries.Remove(key)
	c.entries.Add(key, load.value)
	c.size += c.measureValue(load.value) + entryOverhead
	for c.size > c.capacity {
		c.entries.RemoveOldest()
	}
}
