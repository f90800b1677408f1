package setup

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/config/haproxy"
)

const maxBalancerCoreCount = 64

// loadBalancer has the settings of the generated HAProxy configuration.
type loadBalancer struct {
	CoreCount int `json:"core_count"`
	// NodeCAFile is a path on the balancers. It defaults to their system's CAs.
	NodeCAFile string `json:"node_ca_file"`
}

func (f *clusterFile) validateBalancer(p *config.Problems) {
	settings := f.LoadBalancer
	p.Require(settings.CoreCount >= 0 && settings.CoreCount <= maxBalancerCoreCount, "load_balancer.core_count", "is %d, expected 1 to %d", settings.CoreCount, maxBalancerCoreCount)
	p.Require(settings.NodeCAFile == "" || filepath.IsAbs(settings.NodeCAFile), "load_balancer.node_ca_file", "must be an absolute path")
}

func (f *clusterFile) isHTTPS() bool { return strings.HasPrefix(f.URL, "https:") }

func (f *clusterFile) getPublicPort() string {
	if parsed, err := url.Parse(f.URL); err == nil {
		if port, err := strconv.ParseUint(parsed.Port(), 10, 16); err == nil && port != 0 {
			return fmt.Sprint(port)
		}
	}
	if f.isHTTPS() {
		return "443"
	}
	return "80"
}

// buildBalancerOptions needs the file's nodes, in order.
func (f *clusterFile) buildBalancerOptions(nodes []config.Node) haproxy.Options {
	options := haproxy.Options{Bind: ":::" + f.getPublicPort() + " v4v6", CoreCount: f.LoadBalancer.CoreCount}
	if f.isHTTPS() {
		options.CertificateFile = "/etc/haproxy/tilelog.pem"
	}
	if !f.PublicTLS.IsZero() {
		options.NodeCAFile, options.NodeHost = cmp.Or(f.LoadBalancer.NodeCAFile, "@system-ca"), config.ParsePrefix(f.URL).Host
	}
	for i, node := range nodes {
		options.Servers = append(options.Servers, haproxy.Server{Name: node.Name, Address: formatPublicAddress(node.Listen, f.Nodes[i].Address), Roles: node.Roles})
	}
	return options
}

// formatPublicAddress uses nodeAddress, unless the public listener has an interface of its own.
func formatPublicAddress(listen config.Listen, nodeAddress string) string {
	host, port, _ := net.SplitHostPort(listen.Public) // It is valid if the node has that listener.
	peerHost, _, _ := net.SplitHostPort(listen.Peer)
	if host == "" || host == peerHost || net.ParseIP(host).IsUnspecified() {
		host = nodeAddress
	}
	return net.JoinHostPort(host, port)
}

// writeDeployment writes the files that follow from the bundles, for the programs around the nodes.
func (f *clusterFile) writeDeployment(plan bundle.Plan, output io.Writer) error {
	path := bundle.Directory(plan.SourceDirectory).BalancerFile()
	if !f.PublicTLS.ACME.IsZero() {
		return os.RemoveAll(path) // The balancer must pass TLS through, which this configuration cannot.
	}
	if len(f.TrustedProxies) == 0 {
		fmt.Fprintln(output, "List the load balancers in trusted_proxies. Otherwise the nodes count all clients as one, and a restart can fail requests.")
	}
	if f.Kubernetes != nil {
		return f.writeManifests(plan, output)
	}
	content := []byte(haproxy.FormatConfig(f.buildBalancerOptions(plan.Nodes)))
	if previous, err := os.ReadFile(path); err == nil && bytes.Equal(previous, content) {
		return nil
	}
	fmt.Fprintf(output, "Wrote a new %s. Install it on each load balancer once the nodes run this configuration.\n", path)
	return durable.WriteFile(path, content)
}
