package throughput

import (
	"context"
	"fmt"
	"net/http/httptest"
	"path/filepath"

	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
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
	cores, err := process.DivideCores(local.NodeCount, local.CoresPerNode)
	if err != nil {
		return nil, err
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
	if local.Mirror.NeedsServer() {
		server := httptest.NewServer(s3.NewProxy(&s3.MemoryServer{MaxDataTileBytes: s3.DefaultMaxDataTileBytes}, local.Mirror.Conditions))
		defer server.Close()
		local.Mirror.Endpoint = server.URL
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
		command := cores.Nodes[i].WrapCommand(local.Binary, "serve", "--config", bundle.Directory(directory).ConfigFile(node.Name))
		started, err := group.Start(command, nil, filepath.Join(options.Directory, string(node.Name)+".log"))
		if err != nil {
			return nil, err
		}
		cluster.nodes[i].PID = started.PID()
	}
	if err := cluster.CreateShards(ctx, local.Binary, directory, manifest); err != nil {
		return nil, err
	}
	if err := cores.Clients.PinThisProcess(ctx); err != nil {
		return nil, err
	}
	options.beforeVerification = func() error { return cores.All.PinThisProcess(ctx) }
	result, err := Run(ctx, cluster, options)
	if err == nil {
		result.MirrorRequests = local.Mirror.DescribeRequests(ctx)
	}
	return result, err
}
