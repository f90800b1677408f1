package dev

import (
	"time"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Manifest is the content of cluster.json. Scripts rely on its field names.
type Manifest struct {
	Nodes             []ManifestNode  `json:"nodes"`
	Shards            []ManifestShard `json:"shards"`
	OperatorTLS       pki.Files       `json:"operator_tls"`
	OperatorDirectory string          `json:"operator_directory"`
	TestCADirectory   string          `json:"test_ca_directory,omitempty"`
}

// ManifestNode describes one node's process.
type ManifestNode struct {
	Name          topology.NodeName `json:"name"`
	PID           int               `json:"pid"`
	URL           string            `json:"url"`
	AdminURL      string            `json:"admin_url"`
	DataDirectory string            `json:"data_directory"`
	// Command starts the node again, whatever DataDirectory holds.
	Command []string `json:"command"`
	LogFile string   `json:"log_file"`
}

// ManifestShard describes one shard.
type ManifestShard struct {
	Name          ct.ShardName `json:"name"`
	Origin        string       `json:"origin"`
	PublicKeyFile string       `json:"public_key_file"`
	NotAfterStart time.Time    `json:"not_after_start"`
	NotAfterLimit time.Time    `json:"not_after_limit"`
}

// buildManifest leaves the PIDs zero.
func (l *layout) buildManifest(plan bundle.Plan, executable string) Manifest {
	bundles := l.getBundles()
	manifest := Manifest{OperatorTLS: bundles.OperatorFiles(), OperatorDirectory: bundles.OperatorDirectory()}
	if l.RootsFile == "" {
		manifest.TestCADirectory = l.join("test-ca")
	}
	for _, node := range plan.Nodes {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{
			Name:          node.Name,
			URL:           "http://" + node.Listen.Public,
			AdminURL:      "http://" + node.Listen.Admin,
			DataDirectory: l.join("data", string(node.Name)),
			Command:       []string{executable, "serve", "--config", bundles.ConfigFile(node.Name)},
			LogFile:       l.join("logs", string(node.Name)+".log"),
		})
	}
	for _, shard := range plan.Shards {
		manifest.Shards = append(manifest.Shards, ManifestShard{
			Name:          shard.Name,
			Origin:        shard.Origin,
			PublicKeyFile: bundles.PublicKeyFile(shard.Name),
			NotAfterStart: shard.NotAfterStart,
			NotAfterLimit: shard.NotAfterLimit,
		})
	}
	return manifest
}
