// Package harness runs clusters of real tilelog processes on loopback, injects
// faults, and observes them as a client and an operator do: it parses responses
// without the server's types. It requires Linux and no privileges.
package harness

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness/network"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/targetfile"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

// RecoveryTimeout is the promised limit for writes to resume after a fault. It
// also bounds every other wait.
const RecoveryTimeout = 30 * time.Second

// requestTimeout exceeds the time for which a node may hold a request.
const requestTimeout = 3 * time.Second

// Cluster is a running log. Methods that change it must not be called
// concurrently. Methods that concern one shard use the first.
type Cluster struct {
	// Directory holds the configuration, data, logs and records.
	Directory string
	// ClusterFile is the path of cluster.json.
	ClusterFile string
	// Nodes excludes clones.
	Nodes []*Node
	// EtcdMembers is the external lock, if any.
	EtcdMembers []*Node
	// MirrorMode is the mode of the mirror that StartMirror returns.
	MirrorMode config.MirrorMode
	// Servers are the other programs, such as a witness and the mirror.
	Servers []*Node
	// Balancers are the HAProxy processes.
	Balancers []*Node
	// Target describes the shards and their endpoints.
	Target load.Target

	binaries  Binaries
	hosts     []*Node // Nodes, EtcdMembers, Servers and clones
	group     *process.Group
	ports     ports.Allocator
	network   *network.Controller
	client    *http.Client
	clientTLS *tls.Config
	authority *testca.CA
	loads     []*Load
	s3Proxies []*http.Server

	receiptsMutex sync.Mutex
	receipts      []receipt
}

func newCluster(directory string, binaries Binaries) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	group, err := process.NewGroup()
	if err != nil {
		return nil, err
	}
	controller, err := network.StartController(group)
	if err != nil {
		group.Close()
		return nil, err
	}
	client := &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	return &Cluster{Directory: directory, binaries: binaries, group: group, network: controller, client: client}, nil
}

func (cluster *Cluster) readTarget() (err error) {
	if cluster.Target, err = targetfile.ReadCluster(cluster.ClusterFile); err != nil || cluster.Target.CADirectory == "" {
		return err
	}
	cluster.authority, err = testca.Open(cluster.Target.CADirectory)
	return err
}

// Close stops all load, kills every process and releases the ports. It leaves the directory.
func (cluster *Cluster) Close() {
	for _, traffic := range cluster.loads {
		_, _ = traffic.Stop()
	}
	cluster.group.Close()
	for _, proxy := range cluster.s3Proxies {
		_ = proxy.Close()
	}
	cluster.network.Close()
	cluster.ports.Close()
}

// Exclude returns the cluster's nodes other than the given ones.
func (cluster *Cluster) Exclude(nodes ...*Node) []*Node {
	return excludeNodes(cluster.Nodes, nodes)
}

func excludeNodes(nodes, excluded []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return slices.Contains(excluded, node) })
}

// RunCommand runs the tilelog binary and returns its combined output.
func (cluster *Cluster) RunCommand(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, cluster.binaries[Tilelog], arguments...)
	cluster.group.Attach(command)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("tilelog %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return string(output), err
}

// MoveShard makes successor the sequencer, as an operator does.
func (cluster *Cluster) MoveShard(ctx context.Context, successor *Node) error {
	_, err := cluster.RunCommand(ctx, "shard", "move", "--operator", cluster.GetBundles().OperatorDirectory(), cluster.Target.Logs[0].Name, successor.Name)
	return err
}

// FormatLogs returns the last lineCount lines of each process's output.
func (cluster *Cluster) FormatLogs(lineCount int) string {
	var text strings.Builder
	paths, _ := filepath.Glob(filepath.Join(cluster.Directory, "*.log"))
	for _, host := range cluster.hosts {
		paths = append(paths, host.LogFile)
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		content, _ := os.ReadFile(path)
		lines := slices.Collect(strings.Lines(string(content)))
		fmt.Fprintf(&text, "==> %s\n%s", path, strings.Join(lines[max(0, len(lines)-lineCount):], ""))
	}
	return text.String()
}
