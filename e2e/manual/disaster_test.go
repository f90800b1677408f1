package manual

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// deploySynchronousCluster gives the manual's cluster a mirror.
func (s *site) deploySynchronousCluster() {
	mirrorLine, _ := s.startBucket()
	s.replaceLine("  none", mirrorLine)
	s.deployCluster()
}

func (s *site) listShard(name string) { s.replaceLine("name: 2027h2", "${0}  - {name: "+name+"}\n") }

func (s *site) readTree(node, shard string) []string {
	return strings.Split(s.readPath(node, "/"+shard+"/checkpoint"), "\n")[:3]
}

func TestEveryShardIsRebuiltOnOtherMachines(t *testing.T) {
	s := newSite(t)
	const frozen, active, empty, retired, deleted, uncreated = "2027h1", "2027h2", "2028h1", "2028h2", "2029h1", "2029h2"
	s.deploySynchronousCluster()
	s.listShard(empty)
	s.listShard(retired)
	s.listShard(deleted)
	s.runScript(applyCommand + "; tilelog shard create " + strings.Join([]string{empty, retired, deleted}, " "))
	for _, shard := range []string{frozen, retired, active} {
		require.Positive(t, s.submitChains(shard, "n1").Receipts)
	}
	runCommand := func(action string, shards ...string) {
		s.runScript(fmt.Sprintf("for shard in %s; do tilelog shard %s $shard --confirm $shard; done", strings.Join(shards, " "), action))
	}
	runCommand("freeze", frozen, retired, deleted)
	runCommand("retire", retired, deleted)
	s.replaceLine("name: "+deleted, "  - {name: "+deleted+", retired: true}\n")
	s.runScript(applyCommand)
	s.runSection("Back up the keys")
	trees := map[string][]string{}
	for _, shard := range []string{frozen, active, empty} {
		trees[shard] = s.readTree("n1", shard)
	}

	s.controlNodes("kill", "n1 n2 n3")
	s.runScript("mkdir ../restored; mv tilelog-backup.tar.gpg ../restored; rm -r ca log-keys nodes operator")
	s.workstation = s.join("restored")
	procedure := s.readBlocks("Every machine is lost", "sh")
	s.runScript(procedure[0])
	s.replaceLine("name: n1", "  - {name: m1, address: 192.0.2.11}\n  - {name: m2, address: 192.0.2.12}\n")
	s.replaceLine("name: n2", "  - {name: m3, address: 192.0.2.13}\n  - {name: m4, address: 192.0.2.14}\n")
	s.replaceLine("name: n3", "  - {name: m5, address: 192.0.2.15}\n")
	s.replaceLine("version: 1", "${0}write_set_size: 5\n")
	s.runScript(procedure[1])
	s.waitForProblem("recover --from-mirror")
	s.requireRefusal("tilelog shard create "+empty+" --confirm "+empty, "recover --from-mirror")
	s.runScript(procedure[2])

	for shard, tree := range trees {
		require.Equal(t, tree, s.readTree("m4", shard))
	}
	shardList := s.runScript("tilelog shard list")
	require.Regexp(t, frozen+".*frozen", shardList)
	require.Regexp(t, retired+".*retired", shardList)
	require.Contains(t, s.readPath("m1", "/"+deleted+"/log.v3.json"), "inactive")
	require.Positive(t, s.submitChains(frozen, "m1").FinalErrors)
	require.Positive(t, s.submitChains(empty, "m2").Receipts)

	// The old machines return with their credentials, and must not claim the ring.
	s.requireNoLoss("m1 m2 m3 m4 m5", func() {
		s.controlNodes("start", "n1 n2 n3")
		s.listShard(uncreated)
		require.Contains(t, s.runScript(applyCommand+"; tilelog recover --from-mirror; tilelog shard create "+uncreated), "no trace of shard "+uncreated)
		s.waitUntil(func() error {
			_, err := s.tryScript("sleep 0.5; grep -l 'cannot take over.*was rebuilt from the bucket' ../hosts/n?/log")
			return err
		})
		s.runScript("tilelog status --wait 1m")
	})
	_, err := s.fetchPath("n1", "/"+active+"/checkpoint")
	require.ErrorContains(t, err, "503")
}

func TestEveryDirectoryIsRestoredFromABackup(t *testing.T) {
	s := newSite(t)
	s.deploySynchronousCluster()
	s.runScript("for node in n1 n2 n3; do ssh $node 'systemctl stop; cp -a /var/lib/tilelog /var/lib/tilelog.backup; systemctl start'; tilelog node wait $node; done")
	s.requireNoLoss("n1 n2 n3", func() {
		s.controlNodes("kill", "n1 n2 n3")
		s.runScript("for node in n1 n2 n3; do ssh $node 'rm -r /var/lib/tilelog; mv /var/lib/tilelog.backup /var/lib/tilelog'; done")
		s.runSection("Every directory is restored")
	})
}
