package manual

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness/ports"
)

func TestApplyRefusesAnotherLockAndADeletedShard(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	original := s.clusterFile
	s.runSection("Freeze a shard")
	retirement := s.readBlocks("Retire a shard", "sh")
	s.runScript(retirement[0])
	s.replaceLine("name: 2027h1", s.readBlocks("Retire a shard", "yaml")[0])
	s.runScript(retirement[1])

	s.replaceLine("version: 1", "${0}external_lock: {endpoints: ['http://"+ports.FormatAddress(s.reservePorts(1))+"']}\n")
	s.requireApplyRefusal("--dry-run --allow-outage", "would use two locks")
	s.setClusterFile(original)
	s.requireApplyRefusal("--dry-run", "shard 2027h1 was retired")
}

func TestApplyCorrectsTheAddressOfARunningNode(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	port := s.reservePorts(4)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, roles: [storage], listen: {peer: '"+ports.FormatAddress(port+2)+"'}}\n")
	s.requireRefusal(applyCommand+" --start-timeout 2s", "node n4 does not answer")
	s.basePorts["192.0.2.4"] = port
	s.setClusterFile(s.clusterFile)
	s.runScript(applyCommand + " --start-timeout 30s")
}

func TestRecoverSkipsUncreatedShards(t *testing.T) {
	s := newSite(t)
	s.runScript(applyCommand + "; tilelog shard create 2027h2; for node in n1 n2 n3; do tilelog node wait $node; done")
	s.controlNodes("kill", "n1 n2 n3")
	s.controlNodes("start", "n1 n2")
	require.Contains(t, s.runSection("A machine is lost during a cold start"), "Shard 2027h1 is not created")
	require.Positive(t, s.submitChains("2027h2", "n1").Receipts)
}

func TestApplyRestartsANodeThatStopsAnsweringDuringTheRun(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.replaceLine("version: 1", "${0}bulk_read_bytes_per_second: 1000000000\n")
	// n3 is paused from the restart of n2 until its own bundle is installed.
	s.writeFile("pausing/ssh", `#!/usr/bin/env bash
case $* in
  "n2 sudo systemctl restart "*) kill -STOP "$(cat "$HOSTS/n3/pid")" ;;
  "n3 sudo tilelog bundle install "*) kill -CONT "$(cat "$HOSTS/n3/pid")" ;;
esac
PATH=${PATH#*:} exec ssh "$@"
`)
	require.Contains(t, s.runScript("chmod +x pausing/ssh; PATH=$PWD/pausing:$PATH; "+applyCommand+" --allow-outage"), "Restarting n3")
	s.runScript("tilelog status --wait 1m")
}
