package e2e

// The schedules about the membership of the embedded etcd cluster.

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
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
