package manual

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestApplyRefusesEmptyDataDirectoryOfStoppedNode(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n1")
	s.waitUntil(func() error {
		_, err := s.tryScript(`[[ $(tilelog status | grep -E '^n1 ') == *down* ]]`)
		return err
	})
	s.runScript("sed -i s,n1/data,n1/other, cluster.yaml")
	output, err := s.tryScript(applyCommand + " --dry-run --allow-outage")
	require.Contains(t, output, "n1/other")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err, "the directory of n1 was not moved") })
}

func TestRefusedApplyKeepsTheOperatorFile(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4}\n")
	s.deployCluster()
	path := filepath.Join(s.workstation, "operator", "operator.yaml")
	expected := s.readFile(path)
	s.replaceLine("name: n1", "  - {name: n1, address: 192.0.2.1, zone: a, roles: [submit, sequencer, read]}\n")
	s.requireApplyRefusal("--allow-outage", "node n1 would lose the storage role")
	actual := s.readFile(path)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
