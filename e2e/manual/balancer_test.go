package manual

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
)

const balancerName = "lb1"

// deployWithBalancer runs the generated configuration with another port and certificate path, and without dropping root's privileges.
func (s *site) deployWithBalancer() {
	if _, err := exec.LookPath("haproxy"); err != nil && os.Getenv("CI") != "true" {
		s.t.Skip("haproxy is not installed")
	}
	certificateFile := s.join("public.pem")
	clientTLS, err := harness.WriteLoopbackCertificate(certificateFile, "ct.example.com")
	require.NoError(s.t, err)
	s.clientTLS = clientTLS
	s.writeFile("tls/chain.pem", s.readFile(certificateFile))
	s.writeFile("tls/key.pem", s.readFile(certificateFile))
	s.replaceLine("trusted_proxies:", fmt.Sprintf("trusted_proxies: [127.0.0.1]\nload_balancer: {node_ca_file: %q}\n", certificateFile))
	s.deployCluster()

	s.publicAddresses[balancerName] = ports.FormatAddress(s.reservePorts(1))
	text := strings.NewReplacer(":::443 v4v6", s.publicAddresses[balancerName], "/etc/haproxy/tilelog.pem", certificateFile).Replace(s.readFile(s.join("workstation/load-balancer/haproxy.cfg")))
	s.writeFile("haproxy.cfg", regexp.MustCompile(`(?m)^ +(user|group|chroot) .*\n`).ReplaceAllString(text, ""))
	s.runScript("haproxy -c -dW -f haproxy.cfg; mkdir ../hosts/" + balancerName)
	_, err = s.group.Start([]string{"haproxy", "-db", "-f", s.join("workstation/haproxy.cfg")}, nil, s.join("hosts", balancerName, "log"))
	require.NoError(s.t, err)
	s.readPath(balancerName, "/health")
}

// requireServers expects that backend has sent requests for path to exactly the space-separated nodes.
func (s *site) requireServers(backend, path, expected string) {
	pattern := regexp.MustCompile(" " + backend + `/(\w+) \S+ 200 `)
	s.waitUntil(func() error {
		if path == "" {
			requireNoFailure(s.t, s.submitChains("2027h2", balancerName))
		} else {
			s.readPath(balancerName, path)
		}
		var names []string
		for _, match := range pattern.FindAllStringSubmatch(s.readFile(s.join("hosts", balancerName, "log")), -1) {
			names = append(names, match[1])
		}
		if actual := strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), " "); actual != expected {
			return fmt.Errorf("backend %s has used %q, expected %q", backend, actual, expected)
		}
		return nil
	})
}

func TestWorkedExampleSurvivesTheLossOfASite(t *testing.T) {
	s := newSite(t)
	s.setClusterFile(s.readBlocks("Describe the cluster", "yaml")[0])
	mirror, _ := s.startBucket()
	s.replaceLine("mirror:", mirror)
	s.deployWithBalancer()
	s.requireMirrorMode("synchronous")
	s.requireNoLoss(balancerName, func() {
		s.controlNodes("kill", "n1 n4")
		require.Positive(t, s.submitChains("2027h1", balancerName).Receipts)
	})
}

func TestGeneratedBalancerFollowsRoles(t *testing.T) {
	for _, test := range []struct {
		addedRoles             []string
		submitNodes, readNodes string
	}{
		{nil, "n1 n2 n3", "n1 n2 n3"},
		{[]string{"submit", "read", "storage", "sequencer", "submit, read", "submit"}, "n1 n2 n3 n4 n8 n9", "n1 n2 n3 n5 n8"},
	} {
		t.Run(fmt.Sprint(3+len(test.addedRoles), " nodes"), func(t *testing.T) {
			s := newSite(t)
			for index, roles := range test.addedRoles {
				s.replaceLine("shards:", fmt.Sprintf("  - {name: n%d, address: 192.0.2.%[1]d, roles: [%s]}\n${0}", 4+index, roles))
			}
			s.deployWithBalancer()
			s.requireServers("writes", "", test.submitNodes)
			s.requireServers("roots", "/2027h2/ct/v1/get-roots", test.submitNodes)
			s.requireServers("reads", "/2027h2/checkpoint", test.readNodes)
		})
	}
}

func TestApplyKeepsTheBalancerFileCurrent(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	const message = "Wrote a new load-balancer/haproxy.cfg"
	path := s.join("workstation/load-balancer/haproxy.cfg")
	require.NotContains(t, s.runScript(applyCommand), message)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, roles: [read]}\n")
	s.runScript(applyCommand + " --dry-run")
	require.NotContains(t, s.readFile(path), "server n4 ")
	require.Contains(t, s.runScript(applyCommand), message)
	require.Equal(t, 2, strings.Count(s.readFile(path), "server n4 "+s.publicAddresses["n4"]))
}
