// Package bundle generates a cluster's CA and log keys, and for each node a
// self-contained directory with its configuration, certificate and keys.
//
// The layout under the output directory is:
//
//	ca/          the cluster CA and its key
//	operator/    operator.yaml, public keys, unused-keys/ and a certificate for administrative calls
//	operators/   the same for each named operator
//	log-keys/    SHARD.key.pem, SHARD.pub.pem, SHARD.origin, SHARD.imported, SHARD.retired, shard-settings, keyless-nodes, lockless-nodes and started
//	nodes/NAME/  config.yaml and every file that it names
//	revisions    the history of the bundles
package bundle

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Directory is the root of the layout.
type Directory string

// ConfigFile returns the path of a node's configuration.
func (d Directory) ConfigFile(name topology.NodeName) string {
	return d.join("nodes", string(name), configFile)
}

// PublicKeyFile returns the path of a shard's public key.
func (d Directory) PublicKeyFile(shard ct.ShardName) string { return d.join(publicKeyPath(shard)) }

// PrivateKeyFile returns the path of a shard's private key.
func (d Directory) PrivateKeyFile(shard ct.ShardName) string { return d.join(privateKeyPath(shard)) }

// OperatorDirectory returns the directory that operator commands take as --operator.
func (d Directory) OperatorDirectory() string { return d.join("operator") }

// ShardSettingsFile returns the file with the shards of the last run, as a config.Operator.
// Unlike the operator directory, it is part of the key backup.
func (d Directory) ShardSettingsFile() string { return d.join("log-keys", "shard-settings") }

// StartedFile returns the empty file with which `tilelog apply` records that a node has answered. It is part of the key backup.
func (d Directory) StartedFile() string { return d.join("log-keys", "started") }

// BalancerFile returns the path of the HAProxy configuration.
func (d Directory) BalancerFile() string { return d.join("load-balancer", "haproxy.cfg") }

// OperatorFiles returns the paths of the operator's credentials.
func (d Directory) OperatorFiles() pki.Files { return pki.FilesIn(d.OperatorDirectory()) }

func (d Directory) join(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

func publicKeyPath(shard ct.ShardName) string  { return "log-keys/" + string(shard) + ".pub.pem" }
func privateKeyPath(shard ct.ShardName) string { return "log-keys/" + string(shard) + ".key.pem" }
func originPath(shard ct.ShardName) string     { return "log-keys/" + string(shard) + ".origin" }
func retirementPath(shard ct.ShardName) string { return "log-keys/" + string(shard) + ".retired" }

// Generate writes the layout. It keeps an existing CA, existing log keys and
// current certificates, so it can run again after an interruption or with another plan.
func (d Directory) Generate(plan Plan) error {
	if err := checkIdentity(plan.AgeRecipients); err != nil {
		return err
	}
	authority, err := d.openAuthority()
	if err != nil {
		return err
	}
	if err := d.writeRoleExclusions(plan.RoleExclusions); err != nil {
		return err
	}
	retiredShards, err := d.prepareLogKeys(plan)
	if err != nil {
		return err
	}
	w := writer{d, plan, authority.Renew}
	if plan.RotateCertificates {
		w.issueCertificate = authority.Issue
	}
	nodes := plan.BuildConfigurations()
	err = w.writeOperatorDirectory(d.OperatorDirectory(), "operator", nodes[0])
	for _, name := range plan.Operators {
		err = cmp.Or(err, w.writeOperatorDirectory(d.join("operators", string(name)), name, nodes[0]))
	}
	if err := cmp.Or(err, visitNodes(nodes, w.writeBundleFiles)); err != nil {
		return err
	}
	for i := range nodes {
		nodes[i].RetiredShards = retiredShards
	}
	revision, err := d.assignRevision(nodes)
	if err != nil {
		return err
	}
	return visitNodes(nodes, func(node config.Node) error {
		node.Revision = revision.Number
		return cmp.Or(node.Save(d.ConfigFile(node.Name)), writeRevisions(d.join("nodes", string(node.Name), revisionFile), revision))
	})
}

func visitNodes(nodes []config.Node, visit func(config.Node) error) error {
	const workerCount = 16
	return parallel.Visit(context.Background(), workerCount, nodes, func(_ context.Context, node config.Node) error { return visit(node) })
}

type writer struct {
	Directory
	plan             Plan
	issueCertificate func(directory string, name topology.NodeName, roles ...topology.Role) (pki.Files, error)
}

// writeBundleFiles writes all of a bundle but config.yaml and its revision.
func (w writer) writeBundleFiles(node config.Node) error {
	directory := filepath.Dir(w.ConfigFile(node.Name))
	if _, err := w.issueCertificate(directory, node.Name, node.Roles...); err != nil {
		return err
	}
	// Extracting the bundle gives /etc/tilelog this mode.
	if err := os.Chmod(directory, 0o700); err != nil {
		return err
	}
	if err := w.copyFiles(directory, config.Node{Shared: node.Shared, Shards: node.Shards, AgeRecipient: node.AgeRecipient}); err != nil {
		return fmt.Errorf("write bundle of node %s: %w", node.Name, err)
	}
	return nil
}

// writeOperatorDirectory takes the cluster's settings from any node.
func (w writer) writeOperatorDirectory(directory string, name topology.NodeName, node config.Node) error {
	if _, err := w.issueCertificate(directory, name, pki.RoleOperator); err != nil {
		return err
	}
	operator := config.Operator{
		Version: config.Version, Seeds: node.Seeds, ExternalLock: node.ExternalLock, WriteSetSize: node.WriteSetSize, Metadata: node.Metadata,
		Shards: locateKeys(w.plan.Shards, false), RetiredShards: locateKeys(w.plan.RetiredShards, false), ImportedShards: w.plan.ImportedShards,
	}
	if err := w.copyFiles(directory, config.Node{Shared: config.Shared{ExternalLock: node.ExternalLock}, Shards: slices.Concat(operator.Shards, operator.RetiredShards)}); err != nil {
		return err
	}
	return operator.Save(directory)
}

// copyFiles copies the holder's files with relative paths into directory, and deletes the
// copies that it no longer needs.
func (w writer) copyFiles(directory string, holder config.Node) error {
	isNeeded := map[string]bool{}
	for _, path := range holder.ListPaths() {
		if filepath.IsAbs(*path.Value) {
			continue
		}
		isNeeded[*path.Value] = true
		copyFile := copyPrivateFile
		if strings.HasSuffix(path.Field, ".private_key_file") {
			copyFile = func(source, destination string) error { return copyLogKey(source, destination, holder.AgeRecipient) }
		}
		if err := copyFile(w.locateSource(*path.Value), filepath.Join(directory, *path.Value)); err != nil {
			return err
		}
	}
	return fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		isCopy := strings.HasPrefix(path, "log-keys/") || strings.HasPrefix(path, copiedFilesPrefix)
		if err != nil || !isCopy || entry.IsDir() || isNeeded[path] || w.mayBeLastKeyCopy(path) {
			return err
		}
		return os.Remove(filepath.Join(directory, path))
	})
}

// mayBeLastKeyCopy reports whether path is a log key whose original is missing, and whose shard is not retired.
func (w writer) mayBeLastKeyCopy(path string) bool {
	_, err := os.Stat(w.locateSource(path))
	isRetired := slices.ContainsFunc(w.plan.RetiredShards, func(shard config.Shard) bool { return path == privateKeyPath(shard.Name) })
	return err != nil && strings.HasPrefix(path, "log-keys/") && !isRetired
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
