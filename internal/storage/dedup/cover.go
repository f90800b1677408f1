package dedup

import (
	"sync"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/dedup/assignment"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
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

// route is immutable, and valid while shard is the current assignment of its log.
type route struct {
	shard *assignment.Shard
	cover assignment.Cover
	// sources has the replica to ask first for each partition, or nil.
	sources [keystore.PartitionCount]*source
}

func (x *Index) getRoute(log *logState) *route {
	shard := x.assignments.Get(log.id)
	if cached := log.route.Load(); cached != nil && cached.shard == shard {
		return cached
	}
	computed := &route{shard: shard, cover: x.getCover()}
	for partition, name := range assignment.ComputeRoute(shard, topology.Node{Name: x.options.Name, Zone: x.options.Zone}, computed.cover) {
		if name != "" {
			computed.sources[partition] = x.getSource(log.id, name)
		}
	}
	log.route.Store(computed)
	return computed
}

// OpenLinks connects to the nodes that lookups ask first. It does not block.
func (x *Index) OpenLinks() {
	for name := range x.getCover() {
		if name != x.options.Name {
			x.options.Pool.Link(name, lookupLink).Connect()
		}
	}
}
