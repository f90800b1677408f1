package bundle

import (
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Paths within a bundle.
const (
	configFile        = "config.yaml"
	rootsPath         = "roots.pem"
	copiedFilesPrefix = "files/"
)

// Plan describes a cluster.
type Plan struct {
	// Nodes need Name, Host, DataDirectory and Listen. Generate sets Version,
	// ClusterTLS and Shards, and where they are empty, Roles (all, with the lock
	// role on the first WriteSetSize hosts), Seeds and WriteSetSize.
	Nodes []config.Node
	// Shards need no key files. A PrivateKeyFile supplies the key of a new shard.
	Shards []config.Shard
	// RootsFile, if set, is copied to each node with the submit role and replaces its RootsFiles.
	RootsFile string
	// SourceDirectory is the base of the relative paths in the nodes' Shared
	// settings. Those files are copied; an absolute path is one on the node's host.
	SourceDirectory string

	// RetiredShards and ImportedShards are those of config.Operator.
	RetiredShards  []config.Shard
	ImportedShards []ct.ShardName
	// RoleExclusions is what ReadRoleExclusions returns afterwards.
	RoleExclusions RoleExclusions
	// Operators get their own certificates, besides the one named "operator".
	Operators []topology.NodeName
	// AgeRecipients can decrypt the keys in log-keys/. Without any, new keys are not encrypted.
	AgeRecipients []config.AgeRecipient
	// RotateCertificates replaces every node's and operator's key pair, current or not.
	RotateCertificates bool
}

// BuildConfigurations returns what Generate saves for each node. Its paths are
// relative, so that the bundle can be copied to its host.
func (p Plan) BuildConfigurations() []config.Node {
	nodes := completeNodes(p.Nodes)
	for i := range nodes {
		node := &nodes[i]
		node.Shared = node.SelectShared()
		for _, path := range node.Shared.ListPaths() {
			if !filepath.IsAbs(*path.Value) {
				*path.Value = copiedFilesPrefix + filepath.Clean(*path.Value)
			}
		}
		if p.RootsFile != "" && node.HasRole(topology.RoleSubmit) {
			node.RootsFiles = []string{rootsPath}
		}
		node.ClusterTLS, node.Shards = pki.FilesIn(""), locateKeys(p.Shards, node.HoldsLogKeys())
	}
	return nodes
}

// locateKeys returns shards with the paths of their keys in a bundle.
func locateKeys(shards []config.Shard, hasPrivateKeys bool) (located []config.Shard) {
	for _, shard := range shards {
		shard.PublicKeyFile, shard.PrivateKeyFile = publicKeyPath(shard.Name), ""
		if hasPrivateKeys {
			shard.PrivateKeyFile = privateKeyPath(shard.Name)
		}
		located = append(located, shard)
	}
	return located
}

// completeNodes sets the fields that depend on the whole cluster.
func completeNodes(nodes []config.Node) []config.Node {
	nodes = slices.Clone(nodes)
	firstOnHost := map[string]topology.NodeName{}
	for _, node := range slices.Backward(nodes) {
		firstOnHost[node.Host] = node.Name
	}
	setSize := (min(len(firstOnHost), 5) - 1) | 1 // 1, 3 or 5

	var seeds []config.Seed
	for i := range nodes {
		node := &nodes[i]
		isDefaultSeed := firstOnHost[node.Host] == node.Name && len(seeds) < setSize
		if node.Roles == nil && !isDefaultSeed {
			node.Roles = config.DataRoles()
		}
		if node.WriteSetSize == 0 {
			node.WriteSetSize = setSize
		}
		node.Version = config.Version
		withDefaults := *node
		withDefaults.ApplyDefaults()
		node.Roles = withDefaults.Roles
		if node.HasRole(topology.RoleLock) || isDefaultSeed && len(node.ExternalLock.Endpoints) > 0 {
			seeds = append(seeds, withDefaults.AsSeed())
		}
	}
	for i := range nodes {
		if nodes[i].Seeds == nil {
			nodes[i].Seeds = seeds
		}
	}
	return nodes
}
