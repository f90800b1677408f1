package manual

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestApplyMovesOneDataDirectoryPerRun(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n1 n2 n3")
	s.runScript("sed -i -E 's,(n[12])/data,\\1/other,' cluster.yaml")
	s.controlNodes("start", "n3")
	s.requireApplyRefusal("--allow-outage", "change one host per run")
}

func TestApplyRefusesEmptyDataDirectoryOfStoppedNode(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n1")
	s.runScript("sed -i s,n1/data,n1/other, cluster.yaml")
	s.requireApplyRefusal("--dry-run --allow-outage", "node n1 would start with the empty data_directory")

	// A copy, and the replacement of a lost disk, are permitted.
	s.runScript("cp -a ../hosts/n1/data ../hosts/n1/other; " + applyCommand + " --dry-run")
	s.runScript("rm -r ../hosts/n1/data ../hosts/n1/other; " + applyCommand + "; tilelog node wait n1")
}

func TestApplyStartsAStoppedClusterOnRenamedDirectories(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n1 n2 n3")
	s.runScript("for node in n1 n2 n3; do mv ../hosts/$node/data ../hosts/$node/other; done")
	s.requireApplyRefusal("", "n1, n2, n3 would start with an empty data_directory")
	s.runScript("sed -i s,n1/data,n1/other, cluster.yaml")
	s.requireApplyRefusal("", "n2, n3 would start with an empty data_directory")
	s.runScript("sed -i -E 's,(n[23])/data,\\1/other,' cluster.yaml; " + applyCommand + "; tilelog status --wait 1m")
	require.Positive(t, s.submitChains("2027h2", "n1").Receipts)
}

func TestApplyResumesAFirstInstallationThatStartedNoNode(t *testing.T) {
	s := newSite(t)
	s.runScript("tilelog init cluster.yaml; for node in n1 n2 n3; do mkdir -p ../hosts/$node; cp -r nodes/$node ../hosts/$node/etc; done")
	require.Contains(t, s.runScript(applyCommand+" --dry-run"), "To start: n1, n2, n3")
}

func TestDrainedAndStoppedNodeMayGetAnEmptyDirectory(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4}\n")
	s.deployCluster()
	s.runSection("Drain a node")
	s.runScript("sed -i s,n1/data,n1/other, cluster.yaml; " + applyCommand)
}

func TestApplyStartsNoEmptyMajorityBesideARunningNode(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n2 n3")
	s.runScript("for node in n2 n3; do mv ../hosts/$node/data ../hosts/$node/other; done")
	s.requireApplyRefusal("--dry-run", "n2, n3 would start with an empty data_directory")
	s.runScript("mv ../hosts/n2/other ../hosts/n2/data; " + applyCommand + " --dry-run")
}

// The running node stores no shard, as in an interrupted first installation.
func TestApplyRefusesEmptyDirectoriesBesideARunningEmptyNode(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n1 n2 n3")
	s.runScript("rm -r ../hosts/n[123]/data")
	s.controlNodes("start", "n1")
	s.runScript("until (tilelog status || true) | grep -E '^n1 +recovering'; do sleep 0.2; done")
	s.requireApplyRefusal("--dry-run", "n2, n3 would start with an empty data_directory")
}

// An earlier release did not record that the cluster has started.
func TestApplyRefusesAllEmptyDirectoriesAfterAnUpgrade(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n1 n2 n3")
	s.runScript("rm -rf log-keys/started operator/unused-keys; rm -r ../hosts/n[123]/data")
	s.requireApplyRefusal("--dry-run", "n1, n2, n3 would start with an empty data_directory")
}
