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

	"navarretrust.example/tilelog/internal/durable"
	"navarretrust.example/tilelog/internal/topology"
)

// cache is the content of Options.CacheFile.
type cache struct {
	Version int `json:"version"`
	// Seeds are the configured seeds at the time of writing.
	Seeds    []topology.Node `json:"seeds"`
	Nodes    []topology.Node `json:"nodes"`
	Checksum uint32          `json:"checksum"`
	// Removals has a checksum of its own, because it is optional.
	Removals         removalHistory `json:"removals,omitempty"`
	RemovalsChecksum uint32         `json:"removals_checksum"`
}

// loadKnownNodes returns the seeds and the cached nodes; later elements override
// earlier ones. The cache overrides a seed unless the seed was edited since.
// It also loads r.removals.
func (r *Registry) loadKnownNodes() ([]topology.Node, error) {
	var cached cache
	content, err := os.ReadFile(r.options.CacheFile)
	if err == nil {
		cached, err = decodeVersioned[cache](r.options.CacheFile, content)
	}
	if err == nil && (cached.Checksum != computeChecksum(cached.Nodes) || len(cached.Removals) > 0 && cached.RemovalsChecksum != computeChecksum(cached.Removals)) {
		err = errors.New("checksum mismatch")
	}
	switch {
	case errors.Is(err, errNewerFormat):
		return nil, err
	case errors.Is(err, fs.ErrNotExist):
		return r.options.Seeds, nil
	case err != nil:
		r.options.Logger.Warn("ignoring the cached membership table", "file", r.options.CacheFile, "error", err)
		return r.options.Seeds, nil
	}
	maps.Copy(r.removals, cached.Removals)
	known := slices.Concat(r.options.Seeds, cached.Nodes)
	for _, seed := range r.options.Seeds {
		if !slices.ContainsFunc(cached.Seeds, func(old topology.Node) bool { return equalNodes(old, seed) }) {
			known = append(known, seed)
		}
	}
	return known, nil
}

// keepCache rewrites the cache file after changes, at most once per probe interval.
// A removal is written at once: after a cold start, a stale cache would restore the node.
func (r *Registry) keepCache(ctx context.Context) error {
	for {
		changed := r.Changed()
		if r.Synced() {
			nodes := r.Nodes()
			if err := r.writeCache(nodes); err != nil {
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

// waitForRemoval returns when the table has fewer nodes than cached, or after timeout.
func (r *Registry) waitForRemoval(ctx context.Context, cached []topology.Node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for changed := r.Changed(); len(r.Nodes()) >= len(cached); changed = r.Changed() {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (r *Registry) writeCache(nodes []topology.Node) error {
	removals := r.copyRemovals()
	content, err := json.Marshal(cache{
		Version: formatVersion, Seeds: r.options.Seeds, Nodes: nodes, Checksum: computeChecksum(nodes),
		Removals: removals, RemovalsChecksum: computeChecksum(removals),
	})
	if err != nil {
		return err
	}
	return durable.WriteFile(r.options.CacheFile, content)
}

// computeChecksum keeps a bit flip from adding or removing a node.
func computeChecksum[T []topology.Node | removalHistory](value T) uint32 {
	content, _ := json.Marshal(value) // Strings and integers always encode.
	return crc32.ChecksumIEEE(content)
}
