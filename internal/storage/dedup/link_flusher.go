package dedup

import (
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/cluster/peer"
)

const (
	// After a flush, the next one waits flushDelayPerLink for each link that it wrote to. A write and its
	// answer cost as much as a hundred keys, so their rate must depend on neither the nodes nor the shards.
	flushDelayPerLink = 1500 * time.Microsecond
	maxFlushDelay     = 10 * time.Millisecond
)

// linkFlusher sends the queued lookups of all shards and to all nodes together. The zero value is ready.
type linkFlusher struct {
	mutex sync.Mutex
	// A flush is scheduled whenever pending is not empty.
	pending       []*peer.Link
	nextFlushTime time.Time
}

// scheduleFlush flushes links at once, unless the previous flush was too recent.
func (f *linkFlusher) scheduleFlush(links []*peer.Link) {
	if len(links) == 0 {
		return
	}
	f.mutex.Lock()
	isScheduled, delay := len(f.pending) > 0, time.Until(f.nextFlushTime)
	for _, link := range links {
		if !slices.Contains(f.pending, link) {
			f.pending = append(f.pending, link)
		}
	}
	f.mutex.Unlock()
	switch {
	case isScheduled:
	case delay > 0:
		time.AfterFunc(delay, f.flush)
	default:
		f.flush()
	}
}

func (f *linkFlusher) flush() {
	f.mutex.Lock()
	links := f.pending
	f.pending = make([]*peer.Link, 0, cap(links))
	f.nextFlushTime = time.Now().Add(min(time.Duration(len(links))*flushDelayPerLink, maxFlushDelay))
	f.mutex.Unlock()
	for _, link := range links {
		link.Flush()
	}
}
