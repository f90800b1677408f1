package e2e

// The schedules about the membership of the embedded etcd cluster.

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/network"
)

// killAsLearner restarts node, and kills it once observer's etcd lists it as a
// learner. Slow links delay its promotion.
func (cluster fixture) killAsLearner(node, observer *harness.Node) {
	configuration, err := config.Load(observer.GetConfigFile())
	require.NoError(cluster.t, err)
	credentials, err := peer.LoadCredentials(configuration.ClusterTLS)
	require.NoError(cluster.t, err)
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: credentials.ClientTLSConfig(pki.NodeDNSName(configuration.Name))}}
	defer client.CloseIdleConnections()
	findLearner := func() error {
		response, err := client.Get("https://" + configuration.Listen.Lock + "/members")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		members, err := io.ReadAll(response.Body)
		if err == nil && !bytes.Contains(members, []byte(`"isLearner":true`)) {
			err = fmt.Errorf("expected a learner among %s", members)
		}
		return err
	}
	cluster.SetLinks(nodeList{node}, cluster.Exclude(node), network.Link{Delay: 60 * time.Millisecond})
	cluster.restartNodes(node)
	cluster.waitUntil(findLearner)
	cluster.killNodes(node)
	require.NoError(cluster.t, findLearner(), "%s was promoted before it was killed", node)
	cluster.HealNetwork()
}

func TestSchedule11MajorityRestartsBesideRunningMember(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	_, nodeB, nodeC := cluster.findRoles()
	cluster.restartNodes(nodeB, nodeC)
	cluster.requireRecovery()
}

func TestSchedule12SecondMemberFailsDuringRejoin(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"empty", "removed member ID"} {
		t.Run(state, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{})
			nodeA, nodeB, nodeC := cluster.findRoles()
			// The restart removes the member ID that the snapshot holds.
			snapshots := cluster.takeSnapshots(nodeB)
			cluster.restartNodes(nodeB)
			cluster.waitUntilReady(cluster.Nodes...)

			cluster.killAsLearner(nodeC, nodeA)
			cluster.waitForWrites(nodeA, nodeB)
			cluster.killNodes(nodeB)
			if state == "empty" {
				require.NoError(t, disk.Wipe(nodeB.DataDirectory))
			} else {
				cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
			}
			cluster.startNodes(nodeB, nodeC)
			cluster.requireRecovery()
		})
	}
}

// Nearest form: over slow links, the stale node and the others restart at
// growing intervals, so that new attempts begin while earlier ones are in flight.
func TestSchedule13OverlappingColdStartsKeepFreshestState(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	snapshots := cluster.takeSnapshots(cluster.Nodes[0])
	cluster.waitForWrites(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
	cluster.SetLinks(cluster.Nodes, cluster.Nodes, network.Link{Delay: 10 * time.Millisecond})
	cluster.startNodes(cluster.Nodes...)
	for attempt := range 12 {
		time.Sleep(time.Duration(attempt+1) * 100 * time.Millisecond)
		cluster.restartNodes(cluster.Nodes[attempt%3])
	}
	cluster.requireRecovery()
}

func TestSchedule14RestartDuringLongOutage(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	nodeA, nodeB, nodeC := cluster.findRoles()
	cluster.killNodes(nodeC)
	time.Sleep(time.Minute)
	cluster.restartNodes(nodeB)
	cluster.waitForWrites(nodeA, nodeB)
	cluster.startNodes(nodeC)
	cluster.requireRecovery()
}

func TestSchedule18QuorumSurvivesDeadLearner(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	nodeA, nodeB, nodeC := cluster.findRoles()
	cluster.killAsLearner(nodeC, nodeA)
	// Until the write set shrinks, a restart would be a second concurrent failure.
	cluster.waitForWriteSetSize(2, nodeA, nodeB)
	for _, node := range cluster.Exclude(nodeC) {
		cluster.restartNodes(node)
		cluster.waitUntilReady(nodeA, nodeB)
		cluster.waitForWrites(nodeA, nodeB)
	}
	cluster.startNodes(nodeC)
	cluster.requireRecovery()
}

func (cluster fixture) countLogMessages(text string, nodes ...*harness.Node) (count int) {
	for _, node := range nodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(cluster.t, err)
		count += bytes.Count(content, []byte(text))
	}
	return count
}

// waitForLogMessage waits until one of the nodes has logged text.
func (cluster fixture) waitForLogMessage(text string, nodes ...*harness.Node) {
	cluster.waitUntil(func() error {
		if cluster.countLogMessages(text, nodes...) == 0 {
			return fmt.Errorf("none of %v has logged %q", nodes, text)
		}
		return nil
	})
}

// The cluster has no proxies, which would buffer what the paused node does not read.
func TestRemovalOfSilentMemberDoesNotStopWrites(t *testing.T) {
	cluster, _ := startSerialDev(t, "--shards", "1")
	leader, err := harness.FindLockLeader(t.Context(), cluster.Nodes...)
	require.NoError(t, err)
	silent := cluster.Exclude(leader, cluster.findSequencer(cluster.Nodes...))[0]
	connection, err := operator.Connect(t.Context(), cluster.GetBundles().OperatorDirectory())
	require.NoError(t, err)
	defer connection.Close()

	require.NoError(t, silent.Process().Pause())
	// The member is removed after 11 to 13 s. The leader's write to it must be blocked by then, and not yet have timed out.
	time.Sleep(9500 * time.Millisecond)
	for range 12 {
		_, err := connection.Lock.Etcd().Put(t.Context(), "/padding", strings.Repeat("x", 1<<20))
		require.NoError(t, err)
	}
	var longestLatency time.Duration
	for endTime := time.Now().Add(4 * time.Second); time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
		startTime := time.Now()
		cluster.logChain(leader, cluster.issueChain())
		longestLatency = max(longestLatency, time.Since(startTime))
	}
	t.Log("longest latency:", longestLatency)
	require.Less(t, longestLatency, time.Second)
	cluster.waitForLogMessage("removed a lock member", cluster.Exclude(silent)...)
}

func TestWritesResumeAfterRaftConnectionsStall(t *testing.T) {
	cluster := startSerialCluster(t, harness.Options{})
	cluster.startLoad()
	for _, node := range cluster.Nodes {
		configuration, err := config.Load(node.GetConfigFile())
		require.NoError(t, err)
		cluster.SetLinks(cluster.Exclude(node), nodeList{node}, network.Link{BlockedAddress: configuration.Advertise.Lock})
	}
	time.Sleep(time.Duration(*inputScale) * 15 * time.Second)
	cluster.HealNetwork()
	healTime := time.Now()
	cluster.waitForWrites(cluster.Nodes...)
	t.Log("writes resumed after", time.Since(healTime))
	require.Less(t, time.Since(healTime), 4*time.Second)
	cluster.waitForLogMessage("stepped down to follower since quorum is not active", cluster.Nodes...)
	cluster.requirePeakMemoryBelowGibibyte()
	cluster.requireService()
}

// The clone's side has a majority of the node names, so it founds a lock, but it has no takeover quorum.
func TestSecondLockOfCloneDoesNotFenceSequencer(t *testing.T) { checkHealingBesideClone(t, 0) }

// A clone exits once it reaches its original, which usually ends a takeover that it has begun.
func TestCloneThatOutlivesThePartitionStartsNoTakeover(t *testing.T) {
	checkHealingBesideClone(t, 3*time.Second)
}

// checkHealingBesideClone reconnects the clone's side to the sequencer, and originalDelay later to the original.
func checkHealingBesideClone(t *testing.T, originalDelay time.Duration) {
	cluster := startCluster(t, harness.Options{})
	// Standbys rank by name, so the clone is the first one, which takes over without a delay.
	original, sequencer, isolated := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	require.NoError(t, cluster.MoveShard(t.Context(), sequencer))
	require.Equal(t, sequencer.Name, cluster.findSequencer(cluster.Nodes...).Name)
	clone, err := original.Clone()
	require.NoError(t, err)
	cluster.IsolateNodes(isolated, clone)
	cluster.startNodes(clone)
	cluster.waitForLogMessage("founded the lock", clone)
	cluster.waitForStatus(nodeList{isolated, clone}, "the sequencer to be down", func(status harness.Status) bool { return status.GetState(sequencer) == "down" })
	time.Sleep(time.Duration(*inputScale-1) * 25 * time.Second)
	expectedCount, expectedAttemptCount := cluster.countLogMessages("standing by", sequencer), cluster.countLogMessages("standing by", isolated, clone)

	// The sequencer's own connections recover one TCP retransmission later.
	cluster.SetLinks(nodeList{sequencer}, nodeList{isolated, clone}, network.Link{BlockConnections: true})
	cluster.SetLinks(nodeList{isolated, clone}, nodeList{sequencer}, network.Link{})
	time.Sleep(250 * time.Millisecond)
	cluster.Reconnect(nodeList{sequencer}, nodeList{isolated, clone})
	time.Sleep(originalDelay)
	cluster.requireRecovery()
	require.Equal(t, expectedCount, cluster.countLogMessages("standing by", sequencer), "%s was fenced", sequencer)
	// Whether an attempt fences the sequencer is a race with the end of the second lock.
	require.Equal(t, expectedAttemptCount, cluster.countLogMessages("standing by", isolated, clone), "a standby attempted a takeover")
	cluster.requirePeakMemoryBelowGibibyte()
}
