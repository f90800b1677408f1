package harness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/haproxy"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// HAProxyEndpoint names the first load balancer in load reports.
const HAProxyEndpoint = "haproxy"

// StartHAProxy runs haproxy from PATH with the generated configuration, adds it to cluster.Balancers and
// returns its URL. All later load goes through the balancers. With isTLS, it terminates TLS.
func (cluster *Cluster) StartHAProxy(ctx context.Context, isTLS bool) (string, error) {
	addresses, err := cluster.reserveAddresses(1)
	if err != nil {
		return "", err
	}
	certificateFile, err := cluster.preparePublicCertificate()
	if err != nil {
		return "", err
	}
	name, url, options := HAProxyEndpoint, "http://"+addresses[0], NewHAProxyOptions(addresses[0], cluster.Nodes)
	if len(cluster.Balancers) > 0 {
		name = fmt.Sprint(name, len(cluster.Balancers)+1)
	}
	if isTLS {
		url, options.CertificateFile = "https://"+addresses[0], certificateFile
	}
	if strings.HasPrefix(cluster.Nodes[0].URL, "https:") {
		options.NodeCAFile = certificateFile
	}
	balancer := cluster.addHost(&Node{Name: name, URL: url}, name)
	balancer.Command = []string{"haproxy", "-db", "-dW", "-f", balancer.getPath(".cfg")}
	if err := os.WriteFile(balancer.getPath(".cfg"), []byte(haproxy.FormatConfig(options)), 0o600); err != nil {
		return "", err
	}
	if err := balancer.Start(); err != nil {
		return "", err
	}
	for index, log := range cluster.Target.Logs {
		prefix := url + "/" + log.Name + "/"
		endpoint := history.Endpoint{Name: name, SubmissionPrefix: prefix, MonitoringPrefix: prefix}
		cluster.Target.Logs[index].Endpoints = append(slices.Clip(log.Endpoints[:len(cluster.Balancers)]), endpoint)
	}
	cluster.Balancers = append(cluster.Balancers, balancer)
	return url, WaitUntil(ctx, func() error {
		_, err := cluster.FetchBody(ctx, url+"/health")
		return err
	})
}

// preparePublicCertificate returns the file with the certificate and key that the cluster's clients trust.
func (cluster *Cluster) preparePublicCertificate() (path string, err error) {
	path = filepath.Join(cluster.Directory, "loopback.pem")
	if cluster.clientTLS == nil {
		cluster.clientTLS, err = WriteLoopbackCertificate(path)
		cluster.client.Transport.(*http.Transport).TLSClientConfig = cluster.clientTLS
	}
	return path, err
}

// EnablePublicTLS restarts all nodes with public_tls, and waits for receipts. Later load needs StartHAProxy.
func (cluster *Cluster) EnablePublicTLS(ctx context.Context) error {
	path, err := cluster.preparePublicCertificate()
	if err == nil {
		err = cluster.EditConfigurations(func(node *config.Node) { node.PublicTLS = config.PublicTLS{CertificateFile: path, KeyFile: path} })
	}
	for _, node := range cluster.Nodes {
		node.URL = strings.Replace(node.URL, "http:", "https:", 1)
	}
	if err := errors.Join(err, KillNodes(cluster.Nodes...), StartNodes(cluster.Nodes...)); err != nil {
		return err
	}
	return WaitForWrites(ctx, cluster.Nodes...)
}

// NewHAProxyOptions describes a balancer before nodes, each of which has the submit and read roles.
func NewHAProxyOptions(bind string, nodes []*Node) haproxy.Options {
	options := haproxy.Options{Bind: bind, IsUnprivileged: os.Geteuid() != 0}
	for _, node := range nodes {
		_, address, _ := strings.Cut(node.URL, "://")
		options.Servers = append(options.Servers, haproxy.Server{Name: topology.NodeName(node.Name), Address: address, Roles: config.DataRoles()})
	}
	return options
}

// FormatHAProxyConfig returns the generated configuration for NewHAProxyOptions.
func FormatHAProxyConfig(bind string, nodes []*Node) string {
	return haproxy.FormatConfig(NewHAProxyOptions(bind, nodes))
}
