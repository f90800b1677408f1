package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

// The defaults of Settings.
const (
	DefaultNodeCount  = 3
	DefaultShardCount = 8
	DefaultBasePort   = 8400
)

const (
	layoutVersion = 1
	portsPerNode  = 4
)

// Settings are fixed when a directory is first used. A zero field means the
// stored value, or the default in a new directory.
type Settings struct {
	NodeCount  int    `json:"nodes"`
	ShardCount int    `json:"shards"`
	FirstShard string `json:"first_shard"`
	BasePort   int    `json:"base_port"`
	// RootsFile replaces the generated test CA.
	RootsFile string `json:"roots_file,omitempty"`
}

// layout is a cluster's directory. Its exported fields are stored in dev.json.
type layout struct {
	Version int `json:"version"`
	Settings
	// ShardsCreated is stored before cluster.json is first written. From then on
	// a shard is never created again, even if every node has lost it: that would
	// sign a second tree with the same key.
	ShardsCreated bool `json:"shards_created"`

	directory string
}

func (l *layout) join(elements ...string) string {
	return filepath.Join(l.directory, filepath.Join(elements...))
}

func (l *layout) getBundles() bundle.Directory { return bundle.Directory(l.join("config")) }

// openLayout reads the layout of directory, or prepares one without storing it.
func openLayout(directory string, requested Settings) (*layout, error) {
	l := &layout{directory: directory}
	content, err := os.ReadFile(l.join("dev.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return l, l.initialize(requested)
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, l); err != nil {
		return nil, fmt.Errorf("%s: %w", l.join("dev.json"), err)
	}
	if l.Version != layoutVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", l.join("dev.json"), l.Version, layoutVersion)
	}
	return l, errors.Join(
		checkUnchanged("--nodes", requested.NodeCount, l.NodeCount),
		checkUnchanged("--shards", requested.ShardCount, l.ShardCount),
		checkUnchanged("--first-shard", requested.FirstShard, l.FirstShard),
		checkUnchanged("--base-port", requested.BasePort, l.BasePort),
		checkUnchanged("--roots", requested.RootsFile, l.RootsFile),
	)
}

func checkUnchanged[T comparable](flag string, requested, stored T) error {
	if cmp.Or(requested, stored) == stored {
		return nil
	}
	return fmt.Errorf("%s is %#v, but this cluster was created with %#v; omit the flag or use a new --data-dir", flag, requested, stored)
}

func (l *layout) initialize(requested Settings) error {
	for _, name := range []string{"cluster.json", "config", "data", "test-ca"} {
		if _, err := os.Stat(l.join(name)); err == nil {
			return fmt.Errorf("%s exists, but dev.json does not; use a new --data-dir", l.join(name))
		}
	}
	l.Version = layoutVersion
	l.Settings = Settings{
		NodeCount:  cmp.Or(requested.NodeCount, DefaultNodeCount),
		ShardCount: cmp.Or(requested.ShardCount, DefaultShardCount),
		FirstShard: cmp.Or(requested.FirstShard, formatHalfYear(time.Now())),
		BasePort:   cmp.Or(requested.BasePort, DefaultBasePort),
		RootsFile:  requested.RootsFile,
	}
	if l.RootsFile == "" {
		return nil
	}
	_, err := roots.Load(roots.Files{Roots: []string{l.RootsFile}})
	return err
}

func (l *layout) buildPlan() (bundle.Plan, error) {
	if l.NodeCount < 1 || l.BasePort < 1 || l.NodeCount > (65536-l.BasePort)/portsPerNode {
		return bundle.Plan{}, fmt.Errorf("cannot run %d nodes with %d ports each from port %d", l.NodeCount, portsPerNode, l.BasePort)
	}
	shards, err := HalfYearShards(l.FirstShard, l.ShardCount)
	if err != nil {
		return bundle.Plan{}, err
	}
	plan := bundle.Plan{Shards: shards, RootsFile: cmp.Or(l.RootsFile, l.join("test-ca", "roots.pem"))}
	for i := range l.NodeCount {
		name := fmt.Sprintf("n%d", i+1)
		formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", l.BasePort+i*portsPerNode+offset) }
		plan.Nodes = append(plan.Nodes, config.Node{
			Name:          topology.NodeName(name),
			Host:          name,
			DataDirectory: "../../../data/" + name, // relative, so that a copy of the cluster uses its own data
			Listen:        config.Listen{Public: formatAddress(0), Admin: formatAddress(1), Peer: formatAddress(2), Lock: formatAddress(3)},
		})
	}
	// Clients derive the origin from the submission prefix, so it is the first node's.
	for i, shard := range plan.Shards {
		plan.Shards[i].Origin = plan.Nodes[0].Listen.Public + "/" + string(shard.Name)
	}
	return plan, nil
}

// generateFiles writes the test CA and the bundles. It resumes after an interruption.
func (l *layout) generateFiles(plan bundle.Plan) error {
	if err := l.save(); err != nil {
		return err
	}
	if _, err := os.Stat(plan.RootsFile); err != nil && l.RootsFile == "" {
		if err := testca.Create(l.join("test-ca")); err != nil {
			return fmt.Errorf("create test CA: %w", err)
		}
	}
	return l.getBundles().Generate(plan)
}

func (l *layout) save() error { return writeJSON(l.join("dev.json"), l) }

func writeJSON[T any](path string, value T) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(content, '\n'))
}
