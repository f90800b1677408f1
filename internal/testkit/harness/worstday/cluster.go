package worstday

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/config/haproxy"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

const (
	publicPort = 8400
	lockPort   = publicPort + 3
	// hostNiceness lets this process, which delays packets and fsyncs, run before the hosts' programs.
	hostNiceness = "3"
)

// cluster runs each node, client and load balancer on a host of its own.
type cluster struct {
	binary string
	// filesDirectory, within directory, is that of throughput.Prepare.
	directory, filesDirectory string
	shard                     ct.ShardName
	group                     *process.Group
	network                   *sites.Network
	cores                     process.CoreDivision
	nodes                     []*node
	// balancerURL is empty without HAProxy.
	balancerURL string
	mirror      throughput.Mirror
}

type node struct {
	dev.ManifestNode
	host    *sites.Host
	cores   process.Cores
	process *process.Process
	// disk and snapshot are nil unless the event needs them.
	disk     *inject.SlowDisk
	snapshot *disk.Snapshot
}

func (n *node) String() string { return string(n.Name) }

func (c *cluster) selectNodes(matches func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(candidate *node) bool { return !matches(candidate) })
}

// startCluster returns once the shard accepts writes. All processes end with group.
func startCluster(ctx context.Context, group *process.Group, options Options, hasDiskFault bool) (c *cluster, err error) {
	c = &cluster{binary: options.Binary, directory: options.Directory, filesDirectory: filepath.Join(options.Directory, "cluster"), group: group}
	coreSetCount := options.NodeCount
	if options.sharesCores {
		coreSetCount = 1
	}
	if c.cores, err = process.DivideCores(coreSetCount, options.CoresPerNode); err != nil {
		return nil, err
	}
	if err := c.cores.Clients.PinThisProcess(ctx); err != nil {
		return nil, err
	}
	if c.network, err = sites.New(ctx, group, options.RoundTrip); err != nil {
		return nil, err
	}
	machines := make([]throughput.Machine, options.NodeCount)
	for i := range machines {
		// The first five nodes, which hold the lock, are in sites of 2, 2 and 1.
		host, err := c.network.AddHost(ctx, 1+i%sites.SiteCount)
		if err != nil {
			return nil, err
		}
		name := fmt.Sprint("n", i+1)
		machines[i] = throughput.Machine{
			Name: name, Address: host.Address, AdminAddress: host.Address, Zone: fmt.Sprint("site", host.Site),
			BasePort: publicPort, DataDirectory: filepath.Join(c.directory, name+"-data"),
		}
		c.nodes = append(c.nodes, &node{host: host, cores: c.cores.Nodes[i%coreSetCount]})
	}
	if c.mirror = options.Mirror; c.mirror.NeedsServer() {
		if err := c.startS3Server(ctx, options.HarnessBinary); err != nil {
			return nil, err
		}
	}
	manifest, err := throughput.Prepare(ctx, c.binary, c.filesDirectory, throughput.Layout{ShardCount: 1, WriteSetSize: options.WriteSetSize, HasTLS: true, Mirror: c.mirror}, machines)
	if err != nil {
		return nil, err
	}
	c.shard = manifest.Shards[0].Name
	for i, started := range c.nodes {
		started.ManifestNode = manifest.Nodes[i]
		if hasDiskFault {
			started.disk = new(inject.SlowDisk)
		}
		if err := c.startNode(started); err != nil {
			return nil, err
		}
	}
	prepared, err := throughput.OpenCluster(c.filesDirectory)
	if err != nil {
		return nil, err
	}
	return c, prepared.CreateShards(ctx, c.binary, c.filesDirectory, manifest)
}

func (c *cluster) getLogFile(name string) string { return filepath.Join(c.directory, name+".log") }

func (c *cluster) startProgram(name string, host *sites.Host, cores process.Cores, command ...string) (*process.Process, error) {
	return c.group.Start(host.WrapCommand(cores.WrapCommand(append([]string{"nice", "-n", hostNiceness}, command...)...)...), nil, c.getLogFile(name))
}

func (c *cluster) startNode(started *node) (err error) {
	start := func() (*process.Process, error) {
		return c.startProgram(started.String(), started.host, started.cores, c.binary, "serve", "--config", bundle.Directory(c.filesDirectory).ConfigFile(started.Name))
	}
	if started.disk != nil {
		started.process, err = started.disk.StartProcess(start)
	} else {
		started.process, err = start()
	}
	return err
}

// startHAProxy runs the shipped configuration on the clients' cores, with TLS on both sides.
func (c *cluster) startHAProxy(ctx context.Context) error {
	host, err := c.network.AddHost(ctx, sites.Nearby)
	if err != nil {
		return err
	}
	var servers []*harness.Node
	for _, server := range c.nodes {
		servers = append(servers, &harness.Node{Name: server.String(), URL: server.URL})
	}
	address, certificateFile := net.JoinHostPort(host.Address, strconv.Itoa(publicPort)), filepath.Join(c.filesDirectory, throughput.CertificateFile)
	options := harness.NewHAProxyOptions(address, servers)
	options.CertificateFile, options.NodeCAFile, options.IsUnprivileged = certificateFile, certificateFile, true
	configFile := filepath.Join(c.directory, "haproxy.cfg")
	if err := os.WriteFile(configFile, []byte(haproxy.FormatConfig(options)), 0o600); err != nil {
		return err
	}
	if _, err := c.startProgram("haproxy", host, c.cores.Clients, "haproxy", "-db", "-f", configFile); err != nil {
		return err
	}
	c.balancerURL = "https://" + address
	return waitForListener(ctx, "HAProxy", address)
}

// startS3Server sets c.mirror.Endpoint. The server's conditions include the network's delay, so it is in no site.
func (c *cluster) startS3Server(ctx context.Context, harnessBinary string) error {
	host, err := c.network.AddHost(ctx, sites.Nearby)
	if err != nil {
		return err
	}
	address, conditions := net.JoinHostPort(host.Address, strconv.Itoa(publicPort)), c.mirror.Conditions
	if _, err := c.startProgram("s3", host, c.cores.Clients, harnessBinary, "s3", address, fmt.Sprint("--mirror-latency=", conditions.MedianLatency),
		fmt.Sprint("--mirror-p99=", conditions.P99Latency), fmt.Sprint("--mirror-write-limit=", conditions.LimitsWrites)); err != nil {
		return err
	}
	c.mirror.Endpoint = "http://" + address
	return waitForListener(ctx, "the S3 server", address)
}

func waitForListener(ctx context.Context, name, address string) error {
	return harness.WaitUntil(ctx, func() error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return fmt.Errorf("connect to %s: %w", name, err)
		}
		return connection.Close()
	})
}
