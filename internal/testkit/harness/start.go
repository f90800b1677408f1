package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

// Options configures Start.
type Options struct {
	Directory string
	Binaries  Binaries
	// NodeProgram is Tilelog, the default, or FaultNode.
	NodeProgram Program
	// NodeCount defaults to 3 and ShardCount to 1.
	NodeCount, ShardCount int
	// ExternalEtcd replaces the embedded lock with three etcd processes.
	ExternalEtcd bool
	// SkipCreation leaves the shards to an import.
	SkipCreation bool
}

// Start runs a new cluster whose machines reach each other through proxies, and
// waits until all nodes are ready. Its shards are empty.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := newCluster(options.Directory, options.Binaries)
	if err != nil {
		return nil, err
	}
	cluster.ClusterFile = filepath.Join(cluster.Directory, "cluster.json")
	if err := cluster.startProcesses(ctx, options); err != nil {
		cluster.Close()
		return nil, fmt.Errorf("start cluster: %w\n%s", err, cluster.FormatLogs(20))
	}
	return cluster, nil
}

// GetBundles returns the configuration directory that lies beside cluster.json.
func (cluster *Cluster) GetBundles() bundle.Directory {
	return bundle.Directory(filepath.Join(filepath.Dir(cluster.ClusterFile), "config"))
}

func (cluster *Cluster) startProcesses(ctx context.Context, options Options) error {
	if options.ExternalEtcd {
		if err := cluster.addEtcdMembers(); err != nil {
			return err
		}
	}
	plan := bundle.Plan{}
	for index := range cmp.Or(options.NodeCount, 3) {
		configuration, err := cluster.addNode(fmt.Sprintf("n%d", index+1), cmp.Or(options.NodeProgram, Tilelog))
		if err != nil {
			return err
		}
		plan.Nodes = append(plan.Nodes, *configuration)
	}
	var err error
	if plan.Shards, err = dev.HalfYearShards("", cmp.Or(options.ShardCount, 1)); err != nil {
		return err
	}
	if err := cluster.generateFiles(plan); err != nil {
		return err
	}
	if err := StartNodes(cluster.hosts...); err != nil {
		return err
	}
	// A creation goes to the first standby whose peer port is open, so the roles would otherwise
	// depend on the order of the starts. Unlike a creation, this wait ends at once if a node exits.
	if err := WaitForStatus(ctx, cluster.Nodes, "a boot ID", func(status Status) bool { return status.BootID != "" }); err != nil {
		return err
	}
	if options.SkipCreation {
		return WaitUntilReady(ctx, cluster.Nodes...)
	}
	createContext, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	if err := dev.CreateShards(createContext, cluster.GetBundles(), plan.Nodes[0].Name); err != nil {
		return err
	}
	return WaitUntilReady(ctx, cluster.Nodes...)
}

func (cluster *Cluster) addNode(name string, program Program) (*config.Node, error) {
	node := cluster.addHost(&Node{Name: name}, name)
	cluster.Nodes = append(cluster.Nodes, node)
	configuration := &config.Node{Name: topology.NodeName(name), Host: name}
	for _, member := range cluster.EtcdMembers {
		configuration.ExternalLock.Endpoints = append(configuration.ExternalLock.Endpoints, member.URL)
	}
	node.Command = []string{cluster.binaries[program], "serve", "--config", cluster.GetBundles().ConfigFile(configuration.Name)}
	return configuration, node.assignMachine(configuration)
}

// generateFiles writes the test CA, the bundles, and a cluster.json without PIDs.
func (cluster *Cluster) generateFiles(plan bundle.Plan) error {
	bundles := cluster.GetBundles()
	manifest := dev.Manifest{OperatorTLS: bundles.OperatorFiles(), TestCADirectory: filepath.Join(cluster.Directory, "test-ca")}
	if err := testca.Create(manifest.TestCADirectory); err != nil {
		return err
	}
	plan.RootsFile = filepath.Join(manifest.TestCADirectory, testca.RootsFile)
	if err := bundles.Generate(plan); err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		manifest.Nodes = append(manifest.Nodes, dev.ManifestNode{Name: topology.NodeName(node.Name), URL: node.URL,
			AdminURL: node.AdminURL, DataDirectory: node.DataDirectory, Command: node.Command, LogFile: node.LogFile})
	}
	for _, shard := range plan.Shards {
		manifest.Shards = append(manifest.Shards, dev.ManifestShard{Name: shard.Name, Origin: shard.Origin,
			PublicKeyFile: bundles.PublicKeyFile(shard.Name), NotAfterStart: shard.NotAfterStart, NotAfterLimit: shard.NotAfterLimit})
	}
	content, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	if err := os.WriteFile(cluster.ClusterFile, content, 0o600); err != nil {
		return err
	}
	return cluster.readTarget()
}
