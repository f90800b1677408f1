package harness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"navarretrust.example/tilelog/deploy"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// HAProxyEndpoint names the first load balancer in load reports.
const HAProxyEndpoint = "haproxy"

var (
	// serverLine captures the node number, the name's suffix and the options.
	serverLine = regexp.MustCompile(`^ +server n(\d+)(\S*) \S+(.*)`)
	// privilegedLine matches the settings that only root can apply.
	privilegedLine = regexp.MustCompile(`(?m)^ +(user|group|chroot) .*\n`)
)

// StartHAProxy runs haproxy from PATH with the shipped configuration, adds it to cluster.Balancers and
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
	name, url, bind := HAProxyEndpoint, "http://"+addresses[0], addresses[0]
	if len(cluster.Balancers) > 0 {
		name = fmt.Sprint(name, len(cluster.Balancers)+1)
	}
	if isTLS {
		url, bind = "https://"+addresses[0], fmt.Sprintf("%s ssl crt %q", addresses[0], certificateFile)
	}
	text := FormatHAProxyConfig(bind, cluster.Nodes)
	if strings.HasPrefix(cluster.Nodes[0].URL, "https:") {
		text = AddHAProxyNodeTLS(text, certificateFile)
	}
	balancer := cluster.addHost(&Node{Name: name, URL: url}, name)
	balancer.Command = []string{"haproxy", "-db", "-dW", "-f", balancer.getPath(".cfg")}
	if err := os.WriteFile(balancer.getPath(".cfg"), []byte(text), 0o600); err != nil {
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

// AddHAProxyNodeTLS makes a configuration connect to the nodes with TLS.
func AddHAProxyNodeTLS(text, certificateFile string) string {
	return strings.NewReplacer("    default-server ", fmt.Sprintf("    default-server ssl ca-file %q ", certificateFile), "#tls ", "").Replace(text)
}

// RemoveHAProxyPrivileges omits the settings that only the machine's root can apply.
func RemoveHAProxyPrivileges(text string) string { return privilegedLine.ReplaceAllString(text, "") }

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

// FormatHAProxyConfig makes the edits that haproxy.cfg asks of an operator. If the
// caller is not root, it also omits the settings that drop root's privileges.
func FormatHAProxyConfig(bind string, nodes []*Node) string {
	// The agent check moves to the server lines, because each node has its own port.
	const agentCheck = " agent-check agent-port 8400"
	var text strings.Builder
	hasAgentCheck := false
	for line := range strings.Lines(deploy.HAProxyConfig) {
		hasAgentCheck = strings.Contains(line, agentCheck) || hasAgentCheck && !strings.HasPrefix(line, "backend ")
		switch server := serverLine.FindStringSubmatch(line); {
		case strings.HasPrefix(line, "    bind "):
			fmt.Fprintln(&text, "    bind", bind)
		case privilegedLine.MatchString(line) && os.Geteuid() != 0:
		case server == nil:
			text.WriteString(strings.Replace(line, agentCheck, "", 1))
		case server[1] == "1":
			for _, node := range nodes {
				_, address, _ := strings.Cut(node.URL, "://")
				options := server[3]
				if hasAgentCheck {
					options += " agent-check agent-port " + address[strings.LastIndexByte(address, ':')+1:]
				}
				fmt.Fprintln(&text, "    server", node.Name+server[2], address+options)
			}
		}
	}
	return text.String()
}
