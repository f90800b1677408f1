// Package table holds a component's state for each shard, while shards are added and removed.
// Reads take no lock, and each element can have a task that ends with its removal.
package table

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// Table is a copy-on-write map that keeps the order of insertion. A key is added at most once, so work
// that has begun with one value never continues with another. The zero value is empty. It is safe for concurrent use.
type Table[Key comparable, Value any] struct {
	snapshot atomic.Pointer[snapshot[Key, Value]]

	// mutex serializes changes, and guards the remaining fields.
	mutex sync.Mutex
	// startTask is nil except during Run.
	startTask func(Key, Value)
	// stopTask cancels a task and waits for it.
	stopTask map[Key]func()
}

// snapshot is immutable.
type snapshot[Key comparable, Value any] struct {
	// keys and values omit the removed elements.
	keys     []Key
	values   []Value
	elements map[Key]element[Value]
}

type element[Value any] struct {
	value     Value
	isRemoved bool
}

func (t *Table[Key, Value]) loadSnapshot() snapshot[Key, Value] {
	if current := t.snapshot.Load(); current != nil {
		return *current
	}
	return snapshot[Key, Value]{}
}

// Find returns the zero value for a key that is absent or removed. New work starts with it.
func (t *Table[Key, Value]) Find(key Key) (value Value) {
	if found := t.loadSnapshot().elements[key]; !found.isRemoved {
		return found.value
	}
	return value
}

// Get is like Find, but also returns a removed value, for work that began before the removal.
func (t *Table[Key, Value]) Get(key Key) Value { return t.loadSnapshot().elements[key].value }

// List returns the values that are not removed. The caller must not modify the slice.
func (t *Table[Key, Value]) List() []Value { return t.loadSnapshot().values }

// Add appends an element, and starts its task during Run. It panics if key was ever added.
func (t *Table[Key, Value]) Add(key Key, value Value) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.loadSnapshot()
	if _, exists := previous.elements[key]; exists {
		panic(fmt.Sprintf("key %v is added a second time", key))
	}
	elements := map[Key]element[Value]{key: {value: value}}
	maps.Copy(elements, previous.elements)
	t.snapshot.Store(&snapshot[Key, Value]{slices.Concat(previous.keys, []Key{key}), slices.Concat(previous.values, []Value{value}), elements})
	if t.startTask != nil {
		t.startTask(key, value)
	}
}

// Remove hides an element from Find and List, and returns once its task has ended. It ignores an absent key.
func (t *Table[Key, Value]) Remove(key Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.loadSnapshot()
	index := slices.Index(previous.keys, key)
	if index < 0 {
		return
	}
	elements := maps.Clone(previous.elements)
	elements[key] = element[Value]{value: previous.values[index], isRemoved: true}
	t.snapshot.Store(&snapshot[Key, Value]{
		slices.Concat(previous.keys[:index], previous.keys[index+1:]), slices.Concat(previous.values[:index], previous.values[index+1:]), elements,
	})
	if stopTask := t.stopTask[key]; stopTask != nil {
		stopTask()
	}
}

// Run calls task concurrently for each present and future element, with a context that ends at its
// removal. It returns once ctx and all tasks have ended. Calls of Run must not overlap, and task must not change t.
func (t *Table[Key, Value]) Run(ctx context.Context, task func(context.Context, Value)) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	t.mutex.Lock()
	t.stopTask = map[Key]func(){}
	t.startTask = func(key Key, value Value) {
		taskContext, cancel := context.WithCancel(ctx)
		done := make(chan struct{})
		t.stopTask[key] = func() {
			cancel()
			<-done
		}
		tasks.Go(func() {
			defer close(done)
			task(taskContext, value)
		})
	}
	current := t.loadSnapshot()
	for index, key := range current.keys {
		t.startTask(key, current.values[index])
	}
	t.mutex.Unlock()

	<-ctx.Done()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTask = nil
}
