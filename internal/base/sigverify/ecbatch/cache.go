package ecbatch

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// tierBytes bounds the words of the compact tables of one curve, and also those of its wide tables.
	tierBytes = 32 << 20
	// wideUseCount is the number of uses of a compact table after which its key gets a wide one. By then a wide
	// table would have saved several times its cost, so keys that evict each other's tables still gain.
	wideUseCount = 256
)

type compactEntry struct {
	table    *table
	useCount int
}

// tableCache keeps the tables of the most recently used keys. It is safe for concurrent use.
type tableCache struct {
	curve   *Curve
	mutex   sync.Mutex
	compact *simplelru.LRU[string, *compactEntry]
	wide    *simplelru.LRU[string, *table]
}

func newTableCache(curve *Curve, tierBytes int) *tableCache {
	c := &tableCache{curve: curve}
	// NewLRU fails only for an entry limit below 1.
	c.compact, _ = simplelru.NewLRU[string, *compactEntry](tierBytes/8/curve.shapes.compact.getTableWords(curve.field.WordCount), nil)
	c.wide, _ = simplelru.NewLRU[string, *table](tierBytes/8/curve.shapes.wide.getTableWords(curve.field.WordCount), nil)
	return c
}

// getTable counts a use of publicKey. The caller builds any table that is due, without delaying other callers.
func (c *tableCache) getTable(publicKey string) *table {
	cached, isWideDue := c.recordUse(publicKey)
	if cached != nil && !isWideDue {
		return cached
	}
	shape := c.curve.shapes.compact
	if isWideDue {
		shape = c.curve.shapes.wide
	}
	built := newTable(c.curve.field, []byte(publicKey), shape)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isWideDue {
		c.wide.Add(publicKey, built)
	} else {
		c.compact.Add(publicKey, &compactEntry{table: built, useCount: 1})
	}
	return built
}

func (c *tableCache) recordUse(publicKey string) (cached *table, isWideDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if wide, isCached := c.wide.Get(publicKey); isCached {
		return wide, false
	}
	entry, isCached := c.compact.Get(publicKey)
	if !isCached {
		return nil, false
	}
	entry.useCount = (entry.useCount + 1) % wideUseCount
	return entry.table, entry.useCount == 0
}
