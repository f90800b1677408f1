package storage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// relayDuration is how long the caller relays the source to a node that has failed to read its URL.
const relayDuration = 10 * time.Minute

// importBuilders tracks the nodes that build this process's imported segments. The zero value is ready.
type importBuilders struct {
	mutex sync.Mutex
	nodes map[topology.NodeName]*importBuilder
}

type importBuilder struct {
	buildCount   int
	relayEndTime time.Time
}

// getBuilder needs b.mutex.
func (b *importBuilders) getBuilder(name topology.NodeName) *importBuilder {
	if b.nodes == nil {
		b.nodes = map[topology.NodeName]*importBuilder{}
	}
	if b.nodes[name] == nil {
		b.nodes[name] = &importBuilder{}
	}
	return b.nodes[name]
}

// startBuild returns the first of the candidates with the fewest builds in progress, so a slow node gets fewer segments.
func (b *importBuilders) startBuild(candidates []topology.NodeName) topology.NodeName {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	chosen := slices.MinFunc(candidates, func(x, y topology.NodeName) int {
		return cmp.Compare(b.getBuilder(x).buildCount, b.getBuilder(y).buildCount)
	})
	b.getBuilder(chosen).buildCount++
	return chosen
}

func (b *importBuilders) finishBuild(name topology.NodeName) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.getBuilder(name).buildCount--
}

func (b *importBuilders) needsRelay(name topology.NodeName) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Now().Before(b.getBuilder(name).relayEndTime)
}

// startRelay reports whether the node did not need a relay before.
func (b *importBuilders) startRelay(name topology.NodeName) (isNew bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	builder := b.getBuilder(name)
	isNew = time.Now().After(builder.relayEndTime)
	builder.relayEndTime = time.Now().Add(relayDuration)
	return isNew
}
