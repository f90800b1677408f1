package assignment

import (
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Registry is the membership table.
type Registry interface {
	// Nodes returns an immutable snapshot, sorted by name.
	Nodes() []topology.Node
	// Changed returns a channel that is closed at the next change.
	Changed() <-chan struct{}
}

// Cache computes assignments on demand, and keeps them until a change of the
// membership table affects them. It is safe for concurrent use.
type Cache struct {
	registry     Registry
	replicaCount int

	mutex        sync.Mutex
	changed      <-chan struct{}
	storageNodes []topology.Node
	shards       map[ct.LogID]*Shard
}

// NewCache returns a cache of the assignments that follow from registry.
func NewCache(registry Registry, replicaCount int) *Cache {
	closed := make(chan struct{})
	close(closed)
	return &Cache{registry: registry, replicaCount: replicaCount, changed: closed, shards: map[ct.LogID]*Shard{}}
}

// Get returns the current assignment of a log's partitions.
func (c *Cache) Get(logID ct.LogID) *Shard {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-c.changed:
		c.reloadNodes()
	default:
	}
	shard := c.shards[logID]
	if shard == nil {
		shard = Compute(logID, c.storageNodes, c.replicaCount)
		c.shards[logID] = shard
	}
	return shard
}

func (c *Cache) reloadNodes() {
	c.changed = c.registry.Changed()
	storageNodes := topology.SelectByRole(c.registry.Nodes(), topology.RoleStorage)
	isEquivalent := func(a, b topology.Node) bool {
		return a.Name == b.Name && a.Host == b.Host && a.Zone == b.Zone && getStatePenalty(&a) == getStatePenalty(&b) &&
			a.IsRebooting == b.IsRebooting && slices.Equal(a.LogIDPrefixes, b.LogIDPrefixes)
	}
	if !slices.EqualFunc(storageNodes, c.storageNodes, isEquivalent) {
		c.storageNodes = storageNodes
		clear(c.shards)
	}
}
