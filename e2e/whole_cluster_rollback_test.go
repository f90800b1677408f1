package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

// cloneCluster returns stopped block-level copies of all nodes, on a network of their own.
func (cluster fixture) cloneCluster() (clones nodeList) {
	var seeds []config.Seed
	for _, node := range cluster.Nodes {
		clone, err := node.Clone()
		require.NoError(cluster.t, err)
		configuration, err := config.Load(clone.GetConfigFile())
		require.NoError(cluster.t, err)
		clones, seeds = append(clones, clone), append(seeds, configuration.AsSeed())
	}
	for _, clone := range clones {
		configuration, err := config.Load(clone.GetConfigFile())
		require.NoError(cluster.t, err)
		configuration.Seeds = seeds
		require.NoError(cluster.t, configuration.Save(clone.GetConfigFile()))
	}
	cluster.Partition(clones, cluster.Nodes)
	return clones
}

// pauseAndCopyDisks leaves the nodes paused. A new marker models a copy that preserves inodes.
func (cluster fixture) pauseAndCopyDisks(clones nodeList) {
	for _, node := range cluster.Nodes {
		require.NoError(cluster.t, node.Process().Pause())
	}
	for index, node := range cluster.Nodes {
		snapshot, err := disk.TakeSnapshot(node.DataDirectory)
		require.NoError(cluster.t, err)
		require.NoError(cluster.t, disk.Wipe(clones[index].DataDirectory))
		require.NoError(cluster.t, snapshot.CopyTo(clones[index].DataDirectory))
		require.NoError(cluster.t, marker.Refresh(clones[index].DataDirectory))
	}
}

func (cluster fixture) resumeNodes() {
	for _, node := range cluster.Nodes {
		require.NoError(cluster.t, node.Process().Resume())
	}
}

func (cluster fixture) countReceipts(node *harness.Node, clientCount int, duration time.Duration) int64 {
	var receiptCount atomic.Int64
	var clients sync.WaitGroup
	deadline := time.Now().Add(duration)
	for range clientCount {
		clients.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
				if response, _ := node.SubmitChain(cluster.t.Context(), cluster.issueChain()); response.StatusCode == http.StatusOK {
					receiptCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return receiptCount.Load()
}

// requireNoReceipt submits for refusalDuration.
func (cluster fixture) requireNoReceipt(node *harness.Node) {
	response := cluster.submitUntil(node, cluster.issueChain(), refusalDuration)
	require.Equal(cluster.t, http.StatusServiceUnavailable, response.StatusCode, "%v", response)
}

// The paused processes are the memory snapshots, and the clones are the history after them.
func TestRestoreOfAllMachinesWithMemory(t *testing.T) {
	installServers(t)
	t.Parallel()
	for variant, clockOffset := range map[string]time.Duration{"correct-clock": 0, "restored-clock": -10 * time.Minute} {
		t.Run(variant, func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode, SkipCreation: true})
			cluster.MirrorMode = config.MirrorAsynchronous
			node, shard := cluster.Nodes[0], cluster.Target.Logs[0].Name
			for _, node := range cluster.Nodes {
				require.NoError(t, node.SetFaults(inject.Faults{ClockOffset: clockOffset}))
			}
			shardURL, _ := cluster.restartWithMirror()
			_, err := cluster.runOperator(time.Minute, "shard", "create", shard)
			require.NoError(t, err)
			cluster.appendEntries(240)
			clones := cluster.cloneCluster()
			// The sequencer's memory now says that the mirror is current.
			cluster.waitForCurrentTree(shardURL + "checkpoint")
			cluster.pauseAndCopyDisks(clones)
			cluster.startNodes(clones...)
			for cluster.logChain(clones[0], cluster.issueChain()) < 4*tileWidth {
				cluster.countReceipts(clones[0], 16, time.Second)
			}
			cluster.waitForTreeOfNode(clones[0], shardURL+"checkpoint")
			cluster.killNodes(clones...)
			before, err := cluster.FetchBody(t.Context(), shardURL+"tile/data/000")
			require.NoError(t, err)

			cluster.resumeNodes()
			t.Log("receipts in the first 3 s after the restore:", cluster.countReceipts(node, 4, 3*time.Second))
			cluster.waitForAdminText("/status.json", "another copy of this cluster has run", cluster.Nodes...)
			cluster.requireNoReceipt(node)
			after, err := cluster.FetchBody(t.Context(), shardURL+"tile/data/000")
			require.NoError(t, err)
			require.Equal(t, before, after)
			_, err = cluster.RunCommand(t.Context(), "fsck", "--public-key", cluster.GetBundles().PublicKeyFile(ct.ShardName(shard)), shardURL)
			require.NoError(t, err)
		})
	}
}

// A witness alone cannot pass this test, so `tilelog init` requires a mirror.
func TestCopyOfARunningCluster(t *testing.T) {
	installServers(t)
	t.Parallel()
	for variant, isMirrorDown := range map[string]bool{"mirror-up": false, "mirror-down": true} {
		t.Run(variant, func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{})
			cluster.MirrorMode = config.MirrorAsynchronous
			witness, _ := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
			shardURL, mirrorServer := cluster.restartWithMirror(witness)
			cluster.appendEntries(10)
			clones := cluster.cloneCluster()
			if isMirrorDown {
				cluster.waitForCurrentTree(shardURL + "checkpoint")
				require.NoError(t, mirrorServer.Pause())
				time.Sleep(6 * time.Second)
			}
			cluster.pauseAndCopyDisks(clones)
			cluster.resumeNodes()
			time.Sleep(5 * time.Second)
			cluster.startNodes(clones...)
			cluster.requireNoReceipt(clones[0])
			require.NoError(t, mirrorServer.Resume())
			cluster.requireNoReceipt(clones[0])
			cluster.requireNoCheckpoint(clones...)
			require.EqualValues(t, 10, cluster.logChain(cluster.Nodes[0], cluster.issueChain()))
		})
	}
}

func TestOnlyOneCopyOfAStoppedClusterSigns(t *testing.T) {
	cluster := startAsynchronousEvidenceCluster(t)
	shardURL, _ := cluster.restartWithMirror()
	cluster.appendEntries(10)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	clones := cluster.cloneCluster()
	cluster.pauseAndCopyDisks(clones)
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(append(clones[:3:3], cluster.Nodes...)...)
	activeNodes, haltedNodes := cluster.Nodes, clones
	cluster.waitUntil(func() error {
		activeNodes, haltedNodes = haltedNodes, activeNodes
		_, err := activeNodes[0].ReadCheckpoint(t.Context())
		return err
	})
	cluster.requireNoReceipt(haltedNodes[0])
	cluster.requireNoCheckpoint(haltedNodes...)
	require.EqualValues(t, 10, cluster.logChain(activeNodes[0], cluster.issueChain()))
}

func TestRollbackWhileTheMirrorIsFilled(t *testing.T) {
	installServers(t)
	cluster := startImportCluster(t)
	cluster.MirrorMode = config.MirrorAsynchronous
	mirror, shardURL, _ := cluster.startMirror()
	// No upload of a data tile ends, so the mirror stays incomplete, as after a large import.
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if strings.Contains(request.URL.Path, "/tile/data/") {
			<-t.Context().Done()
		}
		return http.StatusOK
	})
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	source := cluster.writeTesseraCT(2*segmentSize, 2*segmentSize)
	cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(source)...)
	cluster.killNodes(cluster.Nodes...)
	snapshots := cluster.takeSnapshots(cluster.Nodes...)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	// These snapshots are of the current generation, so only its checkpoint reveals them.
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Process().Pause())
	}
	laterSnapshots := cluster.takeSnapshots(cluster.Nodes...)
	cluster.resumeNodes()
	for range 20 {
		cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	}
	cluster.waitForGenerationRecord(shardURL)
	_, err := cluster.FetchBody(t.Context(), shardURL+"checkpoint")
	require.ErrorContains(t, err, "404")

	for _, restored := range [][]*disk.Snapshot{snapshots, laterSnapshots} {
		cluster.killNodes(cluster.Nodes...)
		cluster.restoreSnapshots(disk.BlockLevel, restored...)
		cluster.startNodes(cluster.Nodes...)
		cluster.requireNoSignatures("outside evidence has a checkpoint of size")
	}
	cluster.requireNoReceipt(cluster.Nodes[0])
}

// waitForGenerationRecord waits until the record has a checkpoint of the current tree size.
func (cluster fixture) waitForGenerationRecord(shardURL string) {
	expected := fmt.Sprintf(`\n%d\n`, cluster.readCheckpoint(cluster.Nodes[0]).TreeSize)
	cluster.waitUntil(func() error {
		if record, _ := cluster.FetchBody(cluster.t.Context(), shardURL+"mirror/generation.json"); !strings.Contains(string(record), expected) {
			return fmt.Errorf("the generation record %.300q lacks %s", record, expected)
		}
		return nil
	})
}
