package setup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/base/dirlock"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
)

// Options configures Initialize.
type Options struct {
	ClusterFile        string
	RotateCertificates bool
	// RotateAuthority is empty unless a step of a CA rotation is due.
	RotateAuthority bundle.RotationStep
	// ConfirmedShards may have the changes that are otherwise refused as harmful.
	ConfirmedShards []string
	// Output receives messages for the user.
	Output io.Writer
}

// Initialize writes or updates the CA, log keys and bundles in the directory of the cluster file.
func Initialize(options Options) error {
	return generateFiles(options, nil)
}

// UseBundles is Initialize, followed by a call of use while no other process can change the directory.
// The snapshot precedes the changes. It refuses a cluster whose nodes are pods.
func UseBundles(options Options, use func(bundle.Plan, bundle.OperatorSnapshot) error) error {
	return generateFiles(options, use)
}

// generateFiles calls use unless it is nil.
func generateFiles(options Options, use func(bundle.Plan, bundle.OperatorSnapshot) error) error {
	var file clusterFile
	plan, err := file.loadPlan(options.ClusterFile, options.ConfirmedShards, options.Output)
	if err != nil {
		return err
	}
	if use != nil && file.Kubernetes != nil {
		return fmt.Errorf("%s has the section kubernetes, so its nodes have no SSH hosts; run `tilelog init`, and follow docs/kubernetes.md", options.ClusterFile)
	}
	plan.RotateCertificates = options.RotateCertificates
	lock, err := dirlock.Acquire(plan.SourceDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	directory, nodesDirectory := bundle.Directory(plan.SourceDirectory), filepath.Join(plan.SourceDirectory, "nodes")
	previous, err := directory.ReadOperatorSnapshot()
	if err != nil {
		return err
	}
	if options.RotateAuthority != "" {
		if err := directory.RotateAuthority(options.RotateAuthority); err != nil {
			return err
		}
	}
	newShards := slices.DeleteFunc(slices.Clone(plan.Shards), func(shard config.Shard) bool {
		_, err := os.Stat(directory.PublicKeyFile(shard.Name))
		return err == nil
	})
	if err := directory.Generate(plan); err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "Wrote the bundles of %d nodes to %s, and the operator directory %s.\n", len(plan.Nodes), nodesDirectory, directory.OperatorDirectory())
	for _, shard := range newShards {
		fmt.Fprintf(options.Output, "Stored the key of the new shard %s (%s). Back up ca/ and log-keys/ before you create or import it.\n", shard.Name, shard.Origin)
	}
	for _, shard := range plan.Shards {
		source, _ := os.Stat(shard.PrivateKeyFile)
		if stored, _ := os.Stat(directory.PrivateKeyFile(shard.Name)); source != nil && stored != nil && !os.SameFile(source, stored) {
			fmt.Fprintf(options.Output, "%s is a second copy of the key of shard %s. Delete it, and the field private_key_file.\n", shard.PrivateKeyFile, shard.Name)
		}
	}
	if err := file.writeDeployment(plan, options.Output); err != nil {
		return err
	}
	entries, err := os.ReadDir(nodesDirectory)
	for _, entry := range entries {
		if !slices.ContainsFunc(plan.Nodes, func(node config.Node) bool { return string(node.Name) == entry.Name() }) {
			fmt.Fprintf(options.Output, "%s belongs to no node in the cluster file, and can be deleted.\n", filepath.Join(nodesDirectory, entry.Name()))
		}
	}
	if err != nil || use == nil {
		return err
	}
	return use(plan, previous)
}
