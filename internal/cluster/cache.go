package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// cache is the content of Options.CacheFile.
type cache struct {
	Version int `json:"version"`
	// Seeds are the configured seeds at the time of writing.
	Seeds    []topology.Node `json:"seeds"`
	Nodes    []topology.Node `json:"nodes"`
	Checksum uint32          `json:"checksum"`
	// Removals and RemovalCounts encode a removalHistory. Each is optional, and so has its own checksum.
	Removals              map[topology.NodeName]bool `json:"removals,omitempty"`
	RemovalsChecksum      uint32                     `json:"removals_checksum"`
	RemovalCounts         map[topology.NodeName]int  `json:"removal_counts,omitempty"`
	RemovalCountsChecksum uint32                     `json:"removal_counts_checksum"`
	// DrainCounts has each nonzero record.DrainCount. It is optional too.
	DrainCounts         map[topology.NodeName]int `json:"drain_counts,omitempty"`
	DrainCountsChecksum uint32                    `json:"drain_counts_checksum"`
}

func (c cache) hasValidChecksums() bool {
	return c.Checksum == computeChecksum(c.Nodes) &&
		(len(c.Removals) == 0 || c.RemovalsChecksum == computeChecksum(c.Removals)) &&
		(len(c.DrainCounts) == 0 || c.DrainCountsChecksum == computeChecksum(c.DrainCounts)) &&
		(len(c.RemovalCounts) == 0 || c.RemovalCountsChecksum == computeChecksum(c.RemovalCounts))
}

// loadKnownNodes returns the seeds, and the cached nodes and tombstones; later elements override
// earlier ones. The cache overrides a seed unless the seed was edited since.
// It also loads r.removals.
func (r *Registry) loadKnownNodes() (known []record, _ error) {
	var cached cache
	content, err := os.ReadFile(r.options.CacheFile)
	if err == nil {
		cached, err = decodeVersioned[cache](r.options.CacheFile, content)
	}
	if err == nil && !cached.hasValidChecksums() {
		err = errors.New("checksum mismatch")
	}
	switch {
	case errors.Is(err, errNewerFormat):
		return nil, err
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		r.options.Logger.Warn("ignoring the cached membership table", "file", r.options.CacheFile, "error", err)
		cached = cache{}
	}
	for name, isRemoved := range cached.Removals {
		r.removals[name] = removalState{count: max(cached.RemovalCounts[name], 1), isRemoved: isRemoved}
	}
	addNode := func(node topology.Node) {
		known = append(known, record{Node: node, RemovalCount: r.removals[node.Name].count, DrainCount: cached.DrainCounts[node.Name]})
	}
	for _, node := range slices.Concat(r.options.Seeds, cached.Nodes) {
		addNode(node)
	}
	for name, state := range r.removals {
		if state.isRemoved {
			known = append(known, record{Node: topology.Node{Name: name}, Removed: true, RemovalCount: state.count})
		}
	}
	for _, seed := range r.options.Seeds {
		if !slices.ContainsFunc(cached.Seeds, func(old topology.Node) bool { return equalNodes(old, seed) }) {
			// The file has no draining flag, and may have been edited before the drain.
			previous, _ := topology.Find(cached.Nodes, seed.Name)
			seed.Draining = previous.Draining
			addNode(seed)
		}
	}
	return known, nil
}

// keepCache rewrites the cache file after changes, at most once per probe interval.
// A removal or a changed draining flag is written at once: after a cold start, a stale cache would revert it.
func (r *Registry) keepCache(ctx context.Context) error {
	for {
		changed := r.Changed()
		if r.Synced() {
			nodes := r.Nodes()
			if err := r.writeCache(); err != nil {
				r.options.Logger.Warn("cannot cache the membership table", "error", err)
			}
			r.waitForRemoval(ctx, nodes, r.getProbeInterval()+20*r.getSpread())
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

// waitForRemoval returns when the table has fewer nodes than cached or other draining ones, or after timeout.
func (r *Registry) waitForRemoval(ctx context.Context, cached []topology.Node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for changed := r.Changed(); len(r.Nodes()) >= len(cached) && slices.Equal(listDraining(r.Nodes()), listDraining(cached)); changed = r.Changed() {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func listDraining(nodes []topology.Node) (names []topology.NodeName) {
	for _, node := range nodes {
		if node.Draining {
			names = append(names, node.Name)
		}
	}
	return names
}

func (r *Registry) writeCache() error {
	// The published table may be older than the removals, and then lack a node that has joined again.
	r.mutex.Lock()
	nodes, history := r.table.listNodes(r.self, time.Now()), maps.Clone(r.removals)
	r.mutex.Unlock()
	removals, counts := map[topology.NodeName]bool{}, map[topology.NodeName]int{}
	for name, state := range history {
		removals[name], counts[name] = state.isRemoved, state.count
	}
	drainCounts := map[topology.NodeName]int{}
	for i, node := range nodes {
		nodes[i].Fault, nodes[i].LogIDPrefixes, nodes[i].ArchiveDigest, nodes[i].ProtocolVersion = "", nil, "", 0 // They would be outdated, and fail the checksum in an earlier release.
		// The row may have changed since, and a flag must have its own count.
		if known := r.getRow(node.Name); known.DrainCount > 0 {
			nodes[i].Draining, drainCounts[node.Name] = known.Draining, known.DrainCount
		}
	}
	content, err := json.Marshal(cache{
		Version: formatVersion, Seeds: r.options.Seeds, Nodes: nodes, Checksum: computeChecksum(nodes),
		Removals: removals, RemovalsChecksum: computeChecksum(removals),
		RemovalCounts: counts, RemovalCountsChecksum: computeChecksum(counts),
		DrainCounts: drainCounts, DrainCountsChecksum: computeChecksum(drainCounts),
	})
	if err != nil {
		return err
	}
	return durable.WriteFile(r.options.CacheFile, content)
}

// computeChecksum keeps a bit flip from adding or removing a node.
func computeChecksum[T []topology.Node | map[topology.NodeName]bool | map[topology.NodeName]int](value T) uint32 {
	content, _ := json.Marshal(value) // Strings and integers always encode.
	return crc32.ChecksumIEEE(content)
}
