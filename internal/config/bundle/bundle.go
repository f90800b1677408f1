// Package bundle generates a cluster's CA and log keys, and for each node a
// self-contained directory with its configuration, certificate and keys.
//
// The layout under the output directory is:
//
//	ca/          the cluster CA and its key
//	operator/    operator.yaml, public keys and a certificate for administrative calls
//	operators/   the same for each named operator
//	log-keys/    SHARD.key.pem, SHARD.pub.pem and SHARD.origin
//	nodes/NAME/  config.yaml and every file that it names
package bundle

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Directory is the root of the layout.
type Directory string

// ConfigFile returns the path of a node's configuration.
func (d Directory) ConfigFile(name topology.NodeName) string {
	return d.join("nodes", string(name), "config.yaml")
}

// PublicKeyFile returns the path of a shard's public key.
func (d Directory) PublicKeyFile(shard ct.ShardName) string { return d.join(publicKeyPath(shard)) }

// PrivateKeyFile returns the path of a shard's private key.
func (d Directory) PrivateKeyFile(shard ct.ShardName) string { return d.join(privateKeyPath(shard)) }

// OperatorDirectory returns the directory that operator commands take as --operator.
func (d Directory) OperatorDirectory() string { return d.join("operator") }

// OperatorFiles returns the paths of the operator's credentials.
func (d Directory) OperatorFiles() pki.Files { return pki.FilesIn(d.OperatorDirectory()) }

func (d Directory) join(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

func publicKeyPath(shard ct.ShardName) string  { return "log-keys/" + string(shard) + ".pub.pem" }
func privateKeyPath(shard ct.ShardName) string { return "log-keys/" + string(shard) + ".key.pem" }

// Generate writes the layout. It keeps an existing CA, existing log keys and
// current certificates, so it can run again after an interruption or with another plan.
func (d Directory) Generate(plan Plan) error {
	authority, err := d.openAuthority()
	if err != nil {
		return err
	}
	var keys config.Keys
	for i, shard := range slices.Concat(plan.Shards, plan.RetiredShards) {
		mayGenerate := i < len(plan.Shards) && !slices.Contains(plan.ImportedShards, shard.Name)
		if err := d.prepareLogKey(&keys, shard, mayGenerate); err != nil {
			return fmt.Errorf("shard %s: %w", shard.Name, err)
		}
	}
	w := writer{d, plan, authority.Renew}
	if plan.RotateCertificates {
		w.issueCertificate = authority.Issue
	}
	var group errgroup.Group
	group.SetLimit(16)
	nodes := plan.BuildConfigurations()
	group.Go(func() error { return w.writeOperatorDirectory(d.OperatorDirectory(), "operator", nodes[0]) })
	for _, name := range plan.Operators {
		group.Go(func() error { return w.writeOperatorDirectory(d.join("operators", string(name)), name, nodes[0]) })
	}
	for _, node := range nodes {
		group.Go(func() error { return w.writeBundle(node) })
	}
	return group.Wait()
}

type writer struct {
	Directory
	plan             Plan
	issueCertificate func(directory string, name topology.NodeName, roles ...topology.Role) (pki.Files, error)
}

func (w writer) writeBundle(node config.Node) error {
	directory := filepath.Dir(w.ConfigFile(node.Name))
	if _, err := w.issueCertificate(directory, node.Name, node.Roles...); err != nil {
		return err
	}
	// Extracting the bundle gives /etc/tilelog this mode.
	if err := os.Chmod(directory, 0o700); err != nil {
		return err
	}
	if err := w.copyFiles(directory, node.Shared, node.Shards); err != nil {
		return fmt.Errorf("write bundle of node %s: %w", node.Name, err)
	}
	return node.Save(w.ConfigFile(node.Name))
}

// writeOperatorDirectory takes the cluster's settings from any node.
func (w writer) writeOperatorDirectory(directory string, name topology.NodeName, node config.Node) error {
	if _, err := w.issueCertificate(directory, name, pki.RoleOperator); err != nil {
		return err
	}
	operator := config.Operator{
		Version: config.Version, Seeds: node.Seeds, ExternalLock: node.ExternalLock, WriteSetSize: node.WriteSetSize,
		Shards: locateKeys(w.plan.Shards, false), RetiredShards: locateKeys(w.plan.RetiredShards, false), ImportedShards: w.plan.ImportedShards,
	}
	if err := w.copyFiles(directory, config.Shared{ExternalLock: node.ExternalLock}, slices.Concat(operator.Shards, operator.RetiredShards)); err != nil {
		return err
	}
	return operator.Save(directory)
}

// copyFiles copies the files with relative paths into directory, and deletes the
// copies that it no longer needs.
func (w writer) copyFiles(directory string, shared config.Shared, shards []config.Shard) error {
	isNeeded := map[string]bool{}
	for _, path := range (&config.Node{Shared: shared, Shards: shards}).ListPaths() {
		if filepath.IsAbs(*path.Value) {
			continue
		}
		isNeeded[*path.Value] = true
		if err := copyPrivateFile(w.locateSource(*path.Value), filepath.Join(directory, *path.Value)); err != nil {
			return err
		}
	}
	return fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		isCopy := strings.HasPrefix(path, "log-keys/") || strings.HasPrefix(path, copiedFilesPrefix)
		// A copy whose original is missing may be the last one.
		if _, statErr := os.Stat(w.locateSource(path)); err != nil || statErr != nil || !isCopy || entry.IsDir() || isNeeded[path] {
			return err
		}
		return os.Remove(filepath.Join(directory, path))
	})
}

// locateSource returns the original of a path in a bundle.
func (w writer) locateSource(path string) string {
	if path == rootsPath {
		return w.plan.RootsFile
	}
	if relative, found := strings.CutPrefix(path, copiedFilesPrefix); found {
		return filepath.Join(w.plan.SourceDirectory, relative)
	}
	return w.join(path)
}

func copyPrivateFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return durable.WritePrivateFile(destination, content)
}
