package dedup

import (
	"sync"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/dedup/assignment"
)

// cachedCover is valid while firstShard is the current assignment of the first log.
type cachedCover struct {
	mutex      sync.Mutex
	firstShard *assignment.Shard
	nodes      assignment.Cover
}

func (x *Index) getCover() assignment.Cover {
	x.cover.mutex.Lock()
	defer x.cover.mutex.Unlock()
	if x.cover.firstShard != x.assignments.Get(x.options.Logs[0].ID) {
		var shards []*assignment.Shard
		for _, log := range x.options.Logs {
			shards = append(shards, x.assignments.Get(log.ID))
		}
		x.cover.firstShard, x.cover.nodes = shards[0], assignment.ComputeCover(shards, topology.Node{Name: x.options.Name, Zone: x.options.Zone}, x.cover.nodes)
	}
	return x.cover.nodes
}

// OpenLinks connects to the nodes that lookups ask first. It does not block.
func (x *Index) OpenLinks() {
	for name := range x.getCover() {
		if name != x.options.Name {
			x.options.Pool.Link(name, lookupLink).Connect()
		}
	}
}
