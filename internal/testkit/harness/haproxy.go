package harness

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"navarretrust.example/tilelog/deploy"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// HAProxyEndpoint names the load balancer in load reports.
const HAProxyEndpoint = "haproxy"

// serverLine captures the node number, the name's suffix and the options.
var serverLine = regexp.MustCompile(`^ +server n(\d+)(\S*) \S+(.*)`)

// StartHAProxy runs haproxy from PATH with the shipped configuration and returns
// its URL. All later load goes through it. With isTLS, it terminates TLS.
func (cluster *Cluster) StartHAProxy(ctx context.Context, isTLS bool) (string, error) {
	addresses, err := cluster.reserveAddresses(1)
	if err != nil {
		return "", err
	}
	pathPrefix := filepath.Join(cluster.Directory, "haproxy")
	url, bind := "http://"+addresses[0], addresses[0]
	if isTLS {
		if cluster.clientTLS, err = WriteLoopbackCertificate(pathPrefix + ".pem"); err != nil {
			return "", err
		}
		cluster.client.Transport.(*http.Transport).TLSClientConfig = cluster.clientTLS
		url, bind = "https://"+addresses[0], fmt.Sprintf("%s ssl crt %q", addresses[0], pathPrefix+".pem")
	}
	if err := os.WriteFile(pathPrefix+".cfg", []byte(FormatHAProxyConfig(bind, cluster.Nodes)), 0o600); err != nil {
		return "", err
	}
	if _, err := cluster.group.Start([]string{"haproxy", "-db", "-dW", "-f", pathPrefix + ".cfg"}, nil, pathPrefix+".log"); err != nil {
		return "", err
	}
	for index, log := range cluster.Target.Logs {
		prefix := url + "/" + log.Name + "/"
		cluster.Target.Logs[index].Endpoints = []history.Endpoint{{Name: HAProxyEndpoint, SubmissionPrefix: prefix, MonitoringPrefix: prefix}}
	}
	return url, WaitUntil(ctx, func() error {
		_, err := cluster.FetchBody(ctx, url+"/health")
		return err
	})
}

// FormatHAProxyConfig makes the edits that haproxy.cfg asks of an operator, and no others.
func FormatHAProxyConfig(bind string, nodes []*Node) string {
	var text strings.Builder
	for line := range strings.Lines(deploy.HAProxyConfig) {
		switch server := serverLine.FindStringSubmatch(line); {
		case strings.HasPrefix(line, "    bind "):
			fmt.Fprintln(&text, "    bind", bind)
		case server == nil:
			text.WriteString(line)
		case server[1] == "1":
			for _, node := range nodes {
				fmt.Fprintln(&text, "    server", node.Name+server[2], strings.TrimPrefix(node.URL, "http://")+server[3])
			}
		}
	}
	return text.String()
}
