package dedup

import (
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/dedup/assignment"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// cachedCover is valid while shards are the current assignments of all logs.
type cachedCover struct {
	mutex  sync.Mutex
	shards []*assignment.Shard
	nodes  assignment.Cover
}

func (x *Index) getCover() assignment.Cover {
	x.cover.mutex.Lock()
	defer x.cover.mutex.Unlock()
	var shards []*assignment.Shard
	for _, log := range x.logs.List() {
		shards = append(shards, x.assignments.Get(log.id))
	}
	if !slices.Equal(shards, x.cover.shards) {
		x.cover.shards, x.cover.nodes = shards, assignment.ComputeCover(shards, topology.Node{Name: x.options.Name, Zone: x.options.Zone}, x.cover.nodes)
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
