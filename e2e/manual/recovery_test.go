package manual

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

func TestHostsAreRestoredAndReplaced(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.requireNoLoss("n1 n2", func() {
		s.runScript("ssh n2 'systemctl stop; cp -a /var/lib/tilelog /var/lib/tilelog.old; systemctl start'; tilelog node wait n2")
		s.runScript("ssh n2 'systemctl kill; rm -r /var/lib/tilelog; mv /var/lib/tilelog.old /var/lib/tilelog'")
		s.runSection("Restore a stale host")

		s.controlNodes("kill", "n1 n2 n3")
		s.runScript("rm -r ../hosts/n3")
		s.controlNodes("start", "n1 n2")
		s.waitForProblem("Node n3 does not answer, and no majority of the write set has kept running, as after a power cut")
		require.Contains(t, s.runSection("A machine is lost during a cold start"), "n3 does not answer")
		require.Positive(t, s.submitChains("2027h1", "n1").Receipts)

		s.replaceLine("name: n3", s.readBlocks("Replace a dead host", "yaml")[0])
		s.runSection("Replace a dead host")
		s.runScript("tilelog status --wait 1m")
	})
}

func TestWipedExternalLockIsRebuilt(t *testing.T) {
	s := newSite(t)
	port := s.reservePorts(2)
	clientURL, peerURL := "http://"+ports.FormatAddress(port), "http://"+ports.FormatAddress(port+1)
	startEmptyEtcd := func(directory string) *process.Process {
		etcd, err := s.group.Start([]string{binaries[harness.Etcd], "--data-dir", s.join(directory), "--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default=" + peerURL}, nil, s.join("etcd.log"))
		require.NoError(t, err)
		return etcd
	}
	etcd := startEmptyEtcd("etcd")
	s.replaceLine("version: 1", "${0}external_lock: {endpoints: ['"+clientURL+"']}\n")
	s.deployCluster()
	s.requireNoLoss("n1 n2 n3", func() {
		require.NoError(t, process.Kill(etcd))
		startEmptyEtcd("wiped-etcd")
		s.waitForProblem("storage holds the shard but the lock has no record of it")
		s.requireRefusal("tilelog shard create 2027h2", "already exists")
		require.Contains(t, s.runSection("The external lock was wiped"), "the lock has no record")
	})
}

func TestTooManyRestoredDirectoriesHaltUntilOriginalReturns(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.requireNoLoss("n1 n2 n3", func() {
		s.runScript("for node in n2 n3; do ssh $node 'systemctl stop; cp -a /var/lib/tilelog /var/lib/tilelog.old; systemctl start'; tilelog node wait $node; done")
		s.controlNodes("kill", "n1 n2 n3")
		s.runScript("for node in n2 n3; do ssh $node 'mv /var/lib/tilelog /var/lib/tilelog.original; mv /var/lib/tilelog.old /var/lib/tilelog'; done")
		s.controlNodes("start", "n1 n2 n3")
		s.waitForProblem("shard is halted and signs nothing")
		s.requireRefusal("tilelog recover", "a majority of the write set has a copied")
		require.Regexp(t, `n2 has \d+ entries from epoch \d+ \(copied or damaged\)`, s.runSection("Too many directories were restored"))
	})
}

func TestMonitorCheckpointRevealsRollbackOfEveryMachine(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.controlNodes("kill", "n1 n2 n3")
	snapshot, err := disk.TakeSnapshot(s.join("hosts"))
	require.NoError(t, err)
	s.controlNodes("start", "n1 n2 n3")
	lostCount := s.submitChains("2027h2", "n1").Receipts
	s.writeFile("monitor.checkpoint", s.readPath("n1", "/2027h2/checkpoint"))
	s.runSection("Every machine was rolled back")
	s.requireRefusal("tilelog recover --checkpoint roots.pem", "not a checkpoint signed by one of the shards")

	s.controlNodes("kill", "n1 n2 n3")
	require.NoError(t, snapshot.Restore(disk.BlockLevel))
	s.controlNodes("start", "n1 n2 n3")
	for submissionCount := int64(0); submissionCount < 2*lostCount; {
		submissionCount += s.submitChains("2027h2", "n1").Submissions
	}
	s.requireRefusal(s.readBlocks("Every machine was rolled back", "sh")[0], "does not extend the supplied checkpoint")

	procedure := s.readBlocks("The log has forked", "sh")
	s.requireRefusal(procedure[0], "Shard 2027h2 is permanently halted")
	s.controlNodes("kill", "n1 n2 n3")
	s.controlNodes("start", "n1 n2 n3")
	s.waitForProblem("the log has forked")
	require.Positive(t, s.submitChains("2027h1", "n1").Receipts)
	s.replaceLine("name: 2027h2", s.readBlocks("The log has forked", "yaml")[0])
	s.runScript(procedure[1])
	s.runScript("tilelog status --wait 1m")
	require.DirExists(t, s.join("hosts", "n1", "data", "wal", "2027h2"))
}
