package manual

import (
	"strings"
	"testing"
)

func TestApplyKeepsItsGuardsAfterARunWithoutConnection(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	original := s.clusterFile
	addLock := func() {
		s.replaceLine("version: 1", "${0}external_lock: {endpoints: ['"+formatEtcdURL(s.reservePorts(1))+"']}\n")
	}
	// A paused node's host answers over SSH, and its peer port does not.
	s.runScript(`kill -STOP $(cat "$HOSTS"/n[123]/pid)`)
	for expectedRefusal, editClusterFile := range map[string]func(){
		"would restart with another data_directory": func() { s.runScript("sed -i s,n1/data,n1/other, cluster.yaml") },
		"would use two locks":                       addLock,
		"none of the new seeds is":                  func() { s.setClusterFile(strings.ReplaceAll(original, "address: 192.0.2.", "address: 192.0.2.1")) },
	} {
		s.setClusterFile(original)
		editClusterFile()
		s.requireApplyRefusal("--allow-outage", expectedRefusal)
	}
	s.runScript(`kill -CONT $(cat "$HOSTS"/n[123]/pid)`)
	s.setClusterFile(original)
	addLock()
	s.requireApplyRefusal("--allow-outage", "would use two locks")
}
