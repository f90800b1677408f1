package manual

import "testing"

func TestApplyMovesOneDataDirectoryPerRun(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("stop", "n1 n2 n3")
	s.runScript("sed -i -E 's,(n[12])/data,\\1/other,' cluster.yaml")
	s.controlNodes("start", "n3")
	s.requireApplyRefusal("--allow-outage", "change one host per run")
}
