// Package bundle generates a cluster's CA and log keys, and for each node a
// self-contained directory with its configuration, certificate and keys.
//
// The layout under the output directory is:
//
//	ca/          the cluster CA and its key
//	operator/    operator.yaml, public keys and a certificate for administrative calls
//	log-keys/    SHARD.key.pem and SHARD.pub.pem
//	nodes/NAME/  config.yaml and every file that it names
package bundle

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/pki"
	"navarretrust.example/tilelog/internal/topology"
)

// Plan describes a cluster.
type Plan struct {
	// Nodes need Name, Host, DataDirectory and Listen. Generate sets Version,
	// ClusterTLS, RootsFiles and Shards, and where they are empty, Roles (all, with
	// the lock role on the first WriteSetSize hosts), Seeds and WriteSetSize.
	Nodes []config.Node
	// Shards need no key files.
	Shards []config.Shard
	// RootsFile is copied to each node with the submit role.
	RootsFile string
}

// Directory is the root of the layout.
type Directory string

// ConfigFile returns the path of a node's configuration.
func (d Directory) ConfigFile(name topology.NodeName) string {
	return d.join("nodes", string(name), "config.yaml")
}

// PublicKeyFile returns the path of a shard's public key.
func (d Directory) PublicKeyFile(shard ct.ShardName) string { return d.join(publicKeyPath(shard)) }

// OperatorFiles returns the paths of the operator's credentials.
func (d Directory) OperatorFiles() pki.Files { return pki.FilesIn(d.OperatorDirectory()) }

func (d Directory) join(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

func publicKeyPath(shard ct.ShardName) string  { return "log-keys/" + string(shard) + ".pub.pem" }
func privateKeyPath(shard ct.ShardName) string { return "log-keys/" + string(shard) + ".key.pem" }

// Generate writes the layout. It keeps an existing CA and existing log keys, so
// it can run again after an interruption, or with more nodes or shards.
func (d Directory) Generate(plan Plan) error {
	authority, err := pki.CreateAuthority(d.join("ca"))
	if errors.Is(err, fs.ErrExist) {
		authority, err = pki.OpenAuthority(d.join("ca"))
	}
	if err != nil {
		return err
	}
	for _, shard := range plan.Shards {
		if err := d.createLogKey(shard.Name); err != nil {
			return fmt.Errorf("create key of shard %s: %w", shard.Name, err)
		}
	}
	var group errgroup.Group
	group.SetLimit(16)
	plan.Nodes = completeNodes(plan.Nodes)
	group.Go(func() error { return d.writeOperatorDirectory(authority, plan) })
	for _, node := range plan.Nodes {
		group.Go(func() error { return d.writeBundle(authority, plan, node) })
	}
	return group.Wait()
}

// createLogKey writes whichever of the key files of a new shard are missing.
func (d Directory) createLogKey(shard ct.ShardName) error {
	if _, err := os.Stat(d.PublicKeyFile(shard)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A private key without its public half is left by an interruption, or was supplied.
	key, err := config.ReadPrivateKey(d.join(privateKeyPath(shard)))
	if errors.Is(err, fs.ErrNotExist) {
		key, err = pki.CreateKeyFile(d.join(privateKeyPath(shard)))
	}
	if err != nil {
		return err
	}
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return err
	}
	return pki.WritePEM(d.PublicKeyFile(shard), "PUBLIC KEY", der, 0o644)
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

// writeBundle uses relative paths, so that the bundle can be copied to its host.
func (d Directory) writeBundle(authority *pki.Authority, plan Plan, node config.Node) error {
	nodeDirectory := filepath.Dir(d.ConfigFile(node.Name))
	if _, err := authority.Issue(nodeDirectory, node.Name, node.Roles...); err != nil {
		return err
	}
	node.ClusterTLS = pki.FilesIn("")

	sources := map[string]string{} // by path in the bundle
	if node.HasRole(topology.RoleSubmit) {
		node.RootsFiles = []string{"roots.pem"}
		sources["roots.pem"] = plan.RootsFile
	}
	node.Shards = nil
	for _, shard := range plan.Shards {
		shard.PublicKeyFile, shard.PrivateKeyFile = publicKeyPath(shard.Name), ""
		sources[shard.PublicKeyFile] = d.join(shard.PublicKeyFile)
		if node.HoldsLogKeys() {
			shard.PrivateKeyFile = privateKeyPath(shard.Name)
			sources[shard.PrivateKeyFile] = d.join(shard.PrivateKeyFile)
		}
		node.Shards = append(node.Shards, shard)
	}
	for path, source := range sources {
		if err := copyPrivateFile(source, filepath.Join(nodeDirectory, path)); err != nil {
			return fmt.Errorf("write bundle of node %s: %w", node.Name, err)
		}
	}
	return node.Save(d.ConfigFile(node.Name))
}

func copyPrivateFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(destination), 0o755); err != nil {
		return err
	}
	return renameio.WriteFile(destination, content, 0o600, renameio.WithTempDir(filepath.Dir(destination)))
}
