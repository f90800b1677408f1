// Package cache provides an LRU cache that is bounded in bytes and coalesces
// concurrent loads of one key.
package cache

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverhead approximates the bytes of a key, a list element and a map slot.
const entryOverhead = 256

// Cache maps keys to immutable values. Errors are not cached.
type Cache[K comparable, V any] struct {
	capacity     int
	measureValue func(V) int

	mutex   sync.Mutex
	size    int
	entries *simplelru.LRU[K, V]
	loads   map[K]*pendingLoad
}

type pendingLoad struct {
	done chan struct{}
	err  error
}

// New returns a cache of capacity bytes. measureValue returns the bytes that a
// value retains.
func New[K comparable, V any](capacity int, measureValue func(V) int) *Cache[K, V] {
	c := &Cache[K, V]{capacity: capacity, measureValue: measureValue, loads: map[K]*pendingLoad{}}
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

// GetOrUpdate returns the cached value of key if it satisfies isSufficient.
// Otherwise it caches and returns the result of update, which receives the cached
// value or the zero value. update runs in the caller's goroutine, one at a time
// for each key. Its error goes to all waiting callers, unless its own ctx ended.
func (c *Cache[K, V]) GetOrUpdate(ctx context.Context, key K, isSufficient func(V) bool, update func(V) (V, error)) (V, error) {
	var zero V
	for {
		c.mutex.Lock()
		value, isCached := c.entries.Get(key)
		if isCached && isSufficient(value) {
			c.mutex.Unlock()
			return value, nil
		}
		load, isLoading := c.loads[key]
		if !isLoading {
			load = &pendingLoad{done: make(chan struct{})}
			c.loads[key] = load
		}
		c.mutex.Unlock()
		if !isLoading {
			return c.runLoad(ctx, key, load, func() (V, error) { return update(value) })
		}
		select {
		case <-load.done:
			if load.err != nil {
				return zero, load.err
			}
		case <-ctx.Done():
			return zero, ctx.Err()
		}
	}
}

func (c *Cache[K, V]) runLoad(ctx context.Context, key K, load *pendingLoad, loadValue func() (V, error)) (V, error) {
	defer func() {
		c.mutex.Lock()
		delete(c.loads, key)
		c.mutex.Unlock()
		close(load.done)
	}()
	value, err := loadValue()
	if err == nil {
		c.storeValue(key, value)
	} else if ctx.Err() == nil {
		load.err = err
	}
	return value, err
}

func (c *Cache[K, V]) storeValue(key K, value V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
	c.entries.Add(key, value)
	c.size += c.measureValue(value) + entryOverhead
	for c.size > c.capacity {
		c.entries.RemoveOldest()
	}
}
