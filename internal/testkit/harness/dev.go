package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

const devPortsPerNode = 10

// DevOptions configures NewDev.
type DevOptions struct {
	Directory string
	// Binary is any version of tilelog.
	Binary    string
	NodeCount int
	// BasePort, if set, replaces the reserved ports, which suffice for 9 nodes.
	BasePort int
	// Arguments are additional flags of `tilelog dev`.
	Arguments []string
	// CPUs, if set, is the taskset(1) list of cores for all server processes.
	CPUs string
}

// Dev is a cluster that is controlled only through the documented interface of
// `tilelog dev`. Its nodes connect directly, without proxies.
type Dev struct {
	*Cluster
	// Supervisor is the `tilelog dev` process.
	Supervisor *Node
	BasePort   int

	commandPrefix []string
}

// NewDev reserves ports for a cluster. The caller must Start and Close it.
func NewDev(options DevOptions) (*Dev, error) {
	cluster, err := newCluster(options.Directory, Binaries{Tilelog: options.Binary})
	if err != nil {
		return nil, err
	}
	dataDirectory := filepath.Join(cluster.Directory, "dev")
	cluster.ClusterFile = filepath.Join(dataDirectory, "cluster.json")
	dev := &Dev{Cluster: cluster, BasePort: options.BasePort}
	if dev.BasePort == 0 {
		dev.BasePort, err = cluster.ports.Reserve(options.NodeCount * devPortsPerNode)
	}
	if err != nil {
		cluster.Close()
		return nil, err
	}
	if options.CPUs != "" {
		dev.commandPrefix = []string{"taskset", "--cpu-list", options.CPUs}
	}
	command := []string{options.Binary, "dev", "--data-dir", dataDirectory, "--nodes", strconv.Itoa(options.NodeCount), "--base-port", strconv.Itoa(dev.BasePort)}
	dev.Supervisor = cluster.addHost(&Node{DataDirectory: dataDirectory, Command: slices.Concat(dev.commandPrefix, command, options.Arguments)}, "dev")
	return dev, nil
}

// Start runs `tilelog dev`, possibly again, and reads its cluster.json.
func (dev *Dev) Start(ctx context.Context) error {
	if err := os.RemoveAll(dev.ClusterFile); err != nil {
		return err
	}
	if err := dev.Supervisor.Start(); err != nil {
		return err
	}
	var content []byte
	err := waitForEach(ctx, []*Node{dev.Supervisor}, func(*Node) (err error) {
		content, err = os.ReadFile(dev.ClusterFile)
		return err
	})
	if err != nil {
		return err
	}
	var description struct {
		Nodes []*Node `json:"nodes"`
	}
	if err := json.Unmarshal(content, &description); err != nil {
		return fmt.Errorf("parse %s: %w", dev.ClusterFile, err)
	}
	dev.Nodes = description.Nodes
	for _, node := range dev.Nodes {
		adopted, err := process.Adopt(node.InitialPID)
		if err != nil {
			return err
		}
		node.process.Store(adopted)
		node.Command = slices.Concat(dev.commandPrefix, node.Command)
		dev.addHost(node, node.Name)
	}
	return dev.readTarget()
}
