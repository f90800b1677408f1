package throughput

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/targetfile"
)

const adminTimeout = 5 * time.Second

// Cluster is a running cluster. The PID of a node is set only if this process has started it.
type Cluster struct {
	target load.Target
	nodes  []dev.ManifestNode
	tls    *tls.Config
}

// OpenCluster reads a directory that Prepare or `tilelog dev` wrote.
func OpenCluster(directory string) (*Cluster, error) {
	path := filepath.Join(directory, manifestFile)
	target, err := targetfile.ReadCluster(path)
	if err != nil {
		return nil, err
	}
	var manifest dev.Manifest
	if err := ReadJSON(path, &manifest); err != nil {
		return nil, err
	}
	if len(manifest.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	for i := range manifest.Nodes {
		manifest.Nodes[i].PID = 0
	}
	cluster := &Cluster{target: target, nodes: manifest.Nodes}
	certificate, err := os.ReadFile(filepath.Join(directory, CertificateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return cluster, nil
	}
	cluster.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: certificateName}
	cluster.tls.RootCAs.AppendCertsFromPEM(certificate)
	return cluster, err
}

// UseBalancer sends all later traffic to url, such as https://192.0.2.1:443, instead of the nodes.
func (cluster *Cluster) UseBalancer(url string) {
	for i, log := range cluster.target.Logs {
		prefix := history.JoinURL(url, log.Name+"/")
		cluster.target.Logs[i].Endpoints = []history.Endpoint{{Name: harness.HAProxyEndpoint, SubmissionPrefix: prefix, MonitoringPrefix: prefix}}
	}
}

// CreateShards waits for the nodes of a directory that Prepare wrote, and returns once its shards accept writes.
func (cluster *Cluster) CreateShards(ctx context.Context, binary, directory string, manifest *dev.Manifest) error {
	if err := cluster.waitForStatus(ctx, cluster.checkAllNodesReady); err != nil {
		return err
	}
	if err := process.Run(ctx, "", binary, ListCreationArguments(directory, manifest)...); err != nil {
		return err
	}
	return cluster.waitForStatus(ctx, cluster.checkWritable)
}

// waitForStatus waits until the status of each node has passed check.
func (cluster *Cluster) waitForStatus(ctx context.Context, check func(harness.Status) error) error {
	for _, node := range cluster.nodes {
		err := harness.WaitUntil(ctx, func() error {
			status, err := FetchStatus(ctx, node)
			if err != nil {
				return err
			}
			return check(status)
		})
		if err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
	}
	return nil
}

func (cluster *Cluster) checkAllNodesReady(status harness.Status) error {
	for _, node := range cluster.nodes {
		if state := status.GetState(&harness.Node{Name: string(node.Name)}); state != "ready" {
			return fmt.Errorf("the state of %s is %q, expected ready", node.Name, state)
		}
	}
	return nil
}

func (cluster *Cluster) checkWritable(status harness.Status) error {
	for _, shard := range status.Shards {
		if shard.Sequencer == "" {
			return fmt.Errorf("shard %s has no sequencer", shard.Name)
		}
	}
	return cluster.checkAllNodesReady(status)
}

// FetchStatus reads the status.json of node.
func FetchStatus(ctx context.Context, node dev.ManifestNode) (status harness.Status, err error) {
	body, err := fetchBody(ctx, node.AdminURL+"/status.json", adminTimeout)
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(body, &status)
}

func fetchBody(ctx context.Context, url string, timeout time.Duration) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", url, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}
