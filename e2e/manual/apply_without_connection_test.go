package manual

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestApplyKeepsItsGuardsAfterARunWithoutConnection(t *testing.T) {
	for name, test := range map[string]struct {
		editClusterFile func(*site)
		expectedRefusal string
	}{
		"data_directory": {func(s *site) { s.runScript("sed -i s,n1/data,n1/other, cluster.yaml") }, "would restart with another data_directory"},
		"external_lock": {func(s *site) {
			port := s.reservePorts(2)
			clientURL, peerURL := "http://"+ports.FormatAddress(port), "http://"+ports.FormatAddress(port+1)
			_, err := s.group.Start([]string{binaries[harness.Etcd], "--data-dir", s.join("etcd"), "--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
				"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default=" + peerURL}, nil, s.join("etcd.log"))
			require.NoError(s.t, err)
			s.replaceLine("version: 1", "${0}external_lock: {endpoints: ['"+clientURL+"']}\n")
		}, "would use two locks"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.deployCluster()
			s.runScript("cp -r operator original-operator")
			test.editClusterFile(s)

			// A paused node's host answers over SSH, and its peer port does not.
			s.runScript(`kill -STOP $(cat "$HOSTS"/n[123]/pid)`)
			firstOutput, err := s.tryScript(applyCommand + " --allow-outage --start-timeout 1ms")
			s.runScript(`kill -CONT $(cat "$HOSTS"/n[123]/pid)`)
			require.Error(t, err)
			s.runScript("tilelog status --operator original-operator --wait 1m")

			secondOutput, err := s.tryScript(applyCommand + " --allow-outage --dry-run")
			testutil.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, firstOutput+secondOutput, test.expectedRefusal) })
			require.NoError(t, err, "the second run failed for another reason")
			require.Contains(t, secondOutput, "To restart, one at a time: n1")
		})
	}
}
