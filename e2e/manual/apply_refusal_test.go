package manual

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

func TestRefusedApplyKeepsTheOperatorFile(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4}\n")
	s.deployCluster()
	path := filepath.Join(s.workstation, "operator", "operator.yaml")
	expected := s.readFile(path)
	s.replaceLine("name: n1", "  - {name: n1, address: 192.0.2.1, zone: a, roles: [submit, sequencer, read]}\n")
	s.requireApplyRefusal("--allow-outage", "node n1 would lose the storage role")
	require.Equal(t, expected, s.readFile(path))

	s.replaceLine("name: n1", "  - {name: n1, address: 192.0.2.1, zone: a}\n")
	s.replaceLine("name: 2027h2", "${0}  - {name: 2028h1}\n")
	s.runScript(applyCommand + " --dry-run")
	require.Equal(t, expected, s.readFile(path))
	s.runScript("tilelog status --wait 1m")
}

// startEtcd starts an empty external lock with the client port port.
func (s *site) startEtcd(directory string, port int) *process.Process {
	clientURL, peerURL := formatEtcdURL(port), formatEtcdURL(port+1)
	etcd, err := s.group.Start([]string{binaries[harness.Etcd], "--data-dir", s.join(directory), "--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default=" + peerURL}, nil, s.join(directory+".log"))
	require.NoError(s.t, err)
	s.waitUntil(func() error {
		_, err := s.tryScript(fmt.Sprintf("grep -q 'serving client traffic' ../%s.log", directory))
		return err
	})
	return etcd
}

func formatEtcdURL(port int) string { return "http://" + ports.FormatAddress(port) }

func TestApplyDoesNotTrustAnotherOrWipedExternalLock(t *testing.T) {
	s := newSite(t)
	port, otherPort := s.reservePorts(2), s.reservePorts(2)
	etcd := s.startEtcd("etcd", port)
	s.startEtcd("other-etcd", otherPort)
	s.replaceLine("version: 1", "${0}external_lock: {endpoints: ['"+formatEtcdURL(port)+"']}\n")
	s.deployCluster()
	original := s.clusterFile
	for _, endpoints := range []string{formatEtcdURL(otherPort), formatEtcdURL(port) + "', '" + formatEtcdURL(otherPort)} {
		s.setClusterFile(strings.Replace(original, formatEtcdURL(port), endpoints, 1))
		s.requireApplyRefusal("--dry-run --allow-outage", "would use two locks")
	}
	s.setClusterFile(strings.Replace(original, formatEtcdURL(port), fmt.Sprintf("http://localhost:%d", port), 1))
	s.runScript(applyCommand + " --dry-run")

	s.setClusterFile(original)
	require.NoError(t, process.Kill(etcd))
	s.startEtcd("wiped-etcd", port)
	s.waitForProblem("storage holds the shard but the lock has no record of it")
	s.replaceLine("name: 2027h2", "  - {name: 2027h2, retired: true}\n")
	s.runScript("tilelog init --confirm 2027h2 cluster.yaml")
	s.requireApplyRefusal("--dry-run --allow-outage", "storage holds shard 2027h2, but the lock has no record of it")
}
