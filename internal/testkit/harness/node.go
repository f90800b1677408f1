package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

// Node is one simulated machine, which runs tilelog or an external etcd member.
// Its JSON form is that of cluster.json.
type Node struct {
	Name          string   `json:"name"`
	URL           string   `json:"url"`
	AdminURL      string   `json:"admin_url"`
	DataDirectory string   `json:"data_directory"`
	Command       []string `json:"command"`
	LogFile       string   `json:"log_file"`
	// InitialPID is the process that `tilelog dev` started.
	InitialPID int `json:"pid"`

	cluster *Cluster
	// label is unique, unlike the Name of a clone.
	label   string
	process atomic.Pointer[process.Process]
}

func (cluster *Cluster) addHost(node *Node, label string) *Node {
	node.cluster, node.label = cluster, label
	if node.LogFile == "" {
		node.LogFile = node.getPath(".log")
	}
	cluster.hosts = append(cluster.hosts, node)
	return node
}

func (node *Node) getPath(suffix string) string {
	return filepath.Join(node.cluster.Directory, node.label+suffix)
}

// String returns a name that distinguishes a clone from its original.
func (node *Node) String() string { return node.label }

// Process returns the node's latest process, or nil before its first start.
func (node *Node) Process() *process.Process { return node.process.Load() }

// Start runs the node's command. It does not wait for readiness.
func (node *Node) Start() error {
	if node.Process().IsAlive() {
		return fmt.Errorf("start %s: process %d is running", node, node.Process().PID())
	}
	started, err := node.cluster.network.StartProcess(node.getHostName(), func() (*process.Process, error) {
		return node.cluster.group.Start(node.Command, []string{inject.FileVariable + "=" + node.getPath("-faults.json")}, node.LogFile)
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", node, err)
	}
	node.process.Store(started)
	return nil
}

// Stop sends SIGTERM and expects exit status 0.
func (node *Node) Stop(ctx context.Context) error { return node.StopWithSignal(ctx, syscall.SIGTERM) }

// StopWithSignal sends signal and expects exit status 0.
func (node *Node) StopWithSignal(ctx context.Context, signal os.Signal) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	if err := node.Process().Stop(ctx, signal); err != nil {
		return fmt.Errorf("stop %s: %w", node, err)
	}
	return nil
}

// SetFaults replaces the clock and disk faults of a node that runs FaultNode.
func (node *Node) SetFaults(faults inject.Faults) error {
	if node.Command[0] != node.cluster.binaries[FaultNode] {
		return fmt.Errorf("%s runs %s, which has no injectable faults", node, node.Command[0])
	}
	return faults.WriteFile(node.getPath("-faults.json"))
}

// TakeSnapshot saves a crash-consistent copy of the data directory. It pauses a
// live node meanwhile, and leaves it running.
func (node *Node) TakeSnapshot() (*disk.Snapshot, error) {
	if !node.Process().IsAlive() {
		return disk.TakeSnapshot(node.DataDirectory)
	}
	if err := node.Process().Pause(); err != nil {
		return nil, err
	}
	snapshot, err := disk.TakeSnapshot(node.DataDirectory)
	return snapshot, errors.Join(err, node.Process().Resume())
}

// KillNodes kills the nodes simultaneously. It is an error if one had already exited.
func KillNodes(nodes ...*Node) error {
	var processes []*process.Process
	for _, node := range nodes {
		processes = append(processes, node.Process())
	}
	if err := process.Kill(processes...); err != nil {
		return fmt.Errorf("kill %v: %w", nodes, err)
	}
	return nil
}

// StartNodes starts the nodes without waiting for readiness.
func StartNodes(nodes ...*Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return nil
}
