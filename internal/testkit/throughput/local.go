package throughput

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

const portsPerNode = 4

// LocalOptions configures RunLocally.
type LocalOptions struct {
	Layout
	Binary    string
	NodeCount int
	// CoresPerNode of this process's cores go to each node, and the rest stay with the client. With zero, all share all cores.
	CoresPerNode int
}

// RunLocally starts a new cluster on loopback in options.Directory, calls Run, and ends the cluster.
func RunLocally(ctx context.Context, local LocalOptions, options Options) (*Result, error) {
	cores, err := listAllowedCores()
	if err != nil {
		return nil, err
	}
	serverCoreCount := local.NodeCount * local.CoresPerNode
	if local.CoresPerNode < 0 || serverCoreCount >= len(cores) {
		return nil, fmt.Errorf("%d nodes of %d cores leave none of this process's %d cores to the client", local.NodeCount, local.CoresPerNode, len(cores))
	}
	var allocator ports.Allocator
	defer allocator.Close()
	machines := make([]Machine, local.NodeCount)
	for i := range machines {
		name := fmt.Sprint("n", i+1)
		machines[i] = Machine{Name: name, Address: "127.0.0.1", AdminAddress: "127.0.0.1", DataDirectory: filepath.Join(options.Directory, name+"-data")}
		if machines[i].BasePort, err = allocator.Reserve(portsPerNode); err != nil {
			return nil, err
		}
	}
	directory := filepath.Join(options.Directory, "cluster")
	manifest, err := Prepare(ctx, local.Binary, directory, local.Layout, machines)
	if err != nil {
		return nil, err
	}
	cluster, err := OpenCluster(directory)
	if err != nil {
		return nil, err
	}
	group, err := process.NewGroup()
	if err != nil {
		return nil, err
	}
	defer group.Close()
	for i, node := range cluster.nodes {
		command := []string{local.Binary, "serve", "--config", bundle.Directory(directory).ConfigFile(node.Name)}
		if local.CoresPerNode > 0 {
			command = append([]string{"taskset", "--cpu-list", strings.Join(cores[i*local.CoresPerNode:][:local.CoresPerNode], ",")}, command...)
		}
		started, err := group.Start(command, nil, filepath.Join(options.Directory, string(node.Name)+".log"))
		if err != nil {
			return nil, err
		}
		cluster.nodes[i].PID = started.PID()
	}
	if err := cluster.waitForStatus(ctx, cluster.checkAllNodesReady); err != nil {
		return nil, err
	}
	if err := runCommand(ctx, local.Binary, ListCreationArguments(directory, manifest)...); err != nil {
		return nil, err
	}
	if local.CoresPerNode > 0 {
		if err := pinThisProcess(ctx, cores[serverCoreCount:]); err != nil {
			return nil, err
		}
		options.beforeVerification = func() error { return pinThisProcess(ctx, cores) }
	}
	return Run(ctx, cluster, options)
}

func listAllowedCores() (cores []string, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	for _, number := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(number, 10))
	}
	return cores, err
}

func pinThisProcess(ctx context.Context, cores []string) error {
	defer runtime.SetDefaultGOMAXPROCS()
	return runCommand(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores, ","), strconv.Itoa(os.Getpid()))
}
