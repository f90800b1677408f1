package manual

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireApplyRefusal expects the refusal before any change to a host.
func (s *site) requireApplyRefusal(flags, expected string) {
	s.t.Helper()
	output, err := s.tryScript(applyCommand + " --start-timeout 5s " + flags)
	require.Error(s.t, err)
	require.Contains(s.t, output, expected)
	require.Contains(s.t, output, "No host was changed")
}

func TestStorageRoleIsRemovedOnlyAfterDrain(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4}\n")
	s.deployCluster()
	s.requireNoLoss("n2 n3", func() {
		s.runScript("sed -i s,n1/data,n1/other, cluster.yaml")
		s.requireApplyRefusal("--dry-run", "node n1 would restart with another data_directory")
		s.replaceLine("name: n1", "  - {name: n1, address: 192.0.2.1, zone: a, roles: [submit, sequencer, read]}\n")
		s.requireApplyRefusal("--allow-outage", "node n1 would lose the storage role")
		s.runSection("Change a node's roles")
		s.runScript("tilelog status --wait 1m")
	})
}

func TestApplyRefusesToReplaceEverySeed(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	original := s.clusterFile
	s.setClusterFile(strings.ReplaceAll(original, "address: 192.0.2.", "address: 192.0.2.1"))
	s.requireApplyRefusal("", "none of the new seeds is")

	s.setClusterFile(strings.ReplaceAll(original, "zone:", "roles: [submit, sequencer, storage, read], zone:"))
	for _, number := range []string{"4", "5", "6"} {
		s.replaceLine("name: n3", "${0}  - {name: n"+number+", address: 192.0.2."+number+", roles: [lock]}\n")
	}
	s.requireApplyRefusal("", "0 of the 3 lock nodes would keep the lock role")
	s.requireApplyRefusal("--allow-outage", "none of the new seeds is")

	s.setClusterFile(original)
	require.NotContains(t, s.runScript(applyCommand+"; tilelog status --wait 1m"), "estart")
}

func TestApplyComparesShardsWithTheCluster(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	original := s.clusterFile
	// An earlier run, such as a dry run, records each change in the operator's directory alone.
	for fields, expected := range map[string]string{
		"freeze_at: " + time.Now().UTC().Format(time.RFC3339):      "is in the past and is not in force",
		"not_after_start: 2027-07-01, not_after_limit: 2028-02-01": "the NotAfter range of shard 2027h2 is",
		"retired: true": "has `retired: true`, but is in service",
	} {
		s.setClusterFile(original)
		s.replaceLine("name: 2027h2", "  - {name: 2027h2, "+fields+"}\n")
		s.runScript("tilelog init --confirm 2027h2 cluster.yaml")
		s.requireApplyRefusal("", expected)
	}

	// A host that was skipped follows the settings in force without a confirmation.
	s.setClusterFile(original)
	s.replaceLine("name: 2027h2", "  - {name: 2027h2, freeze_at: 2020-01-01}\n")
	s.runScript(applyCommand + " --confirm 2027h2 --skip n3; until tilelog shard list | grep frozen; do sleep 0.2; done")
	require.Contains(t, s.runScript(applyCommand), "To change the shards without a restart: n3\n")
}

func TestOperatorDirectoryWithoutAShardIsRefused(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, roles: [storage]}\n")
	s.runScript("tilelog init cluster.yaml; cp -r operator ../outdated")
	s.replaceLine("name: 2027h2", "${0}  - {name: 2028h1}\n")
	s.runScript(applyCommand + "; tilelog shard create 2027h1 2027h2 2028h1")
	for _, command := range []string{"node drain n4", "node remove n4", "node add n4", "status"} {
		s.requireRefusal("tilelog "+command+" --operator ../outdated", "which the operator directory lacks")
	}
}
