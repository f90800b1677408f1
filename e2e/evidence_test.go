package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// waitForCurrentTree waits until url serves a checkpoint of the cluster's current tree.
func (cluster fixture) waitForCurrentTree(url string, witnesses ...config.Witness) {
	expected, _, _ := strings.Cut(cluster.readCheckpoint(cluster.Nodes[0]).Text, "\n\n")
	cluster.waitUntil(func() error {
		body, err := cluster.FetchBody(cluster.t.Context(), url)
		if err != nil {
			return err
		}
		if !strings.HasPrefix(string(body), expected) {
			return fmt.Errorf("%s serves %q, expected %q", url, body, expected)
		}
		for _, witness := range witnesses {
			verifier, err := cosignature.NewVerifierForCosignatureV1(witness.VerifierKey)
			require.NoError(cluster.t, err)
			if _, err := note.Open(body, note.VerifierList(verifier)); err != nil {
				return err
			}
		}
		return nil
	})
}

// requireNoSignatures waits until a node reports reason, and then expects neither
// receipts nor checkpoints.
func (cluster fixture) requireNoSignatures(reason string) {
	cluster.waitUntil(func() error {
		for _, node := range cluster.Nodes {
			if status, _ := cluster.FetchBody(cluster.t.Context(), node.AdminURL+"/status.json"); strings.Contains(string(status), reason) {
				return nil
			}
		}
		return fmt.Errorf("no node reports %q", reason)
	})
	cluster.submitRefusedChains(3, cluster.Nodes...)
	cluster.requireNoCheckpoint(cluster.Nodes...)
}

func TestBlockLevelRollbackOfAllNodesSignsNothing(t *testing.T) {
	for name, addSource := range map[string]func(fixture) (checkpointURL string){
		"witness": func(cluster fixture) string {
			witness, _ := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
			cluster.configureEvidence(config.OutsideEvidence{Witnesses: []config.Witness{witness}})
			return cluster.Nodes[0].GetShardURL("checkpoint.witnessed")
		},
		"mirror": func(cluster fixture) string {
			mirror, shardURL, _ := cluster.startMirror()
			cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
			return shardURL + "checkpoint"
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startAsynchronousEvidenceCluster(t)
			checkpointURL := addSource(cluster)
			cluster.appendEntries(10)
			cluster.killNodes(cluster.Nodes...)
			older := cluster.takeSnapshots(cluster.Nodes...)
			cluster.startNodes(cluster.Nodes...)
			cluster.waitForWrites(cluster.Nodes...)
			cluster.waitForCurrentTree(checkpointURL)

			cluster.killNodes(cluster.Nodes...)
			latest := cluster.takeSnapshots(cluster.Nodes...)
			cluster.restoreSnapshots(disk.BlockLevel, older...)
			cluster.startNodes(cluster.Nodes...)
			const reason = "outside evidence has a checkpoint of size"
			cluster.requireNoSignatures(reason)
			_, err := cluster.RunCommand(t.Context(), "recover", "--operator", cluster.GetBundles().OperatorDirectory())
			require.ErrorContains(t, err, reason)

			// Only the mirror's answer is signed, so only it binds the shard without its source.
			if name == "mirror" {
				configuration, err := config.Load(cluster.Nodes[0].GetConfigFile())
				require.NoError(t, err)
				cluster.configureEvidence(config.OutsideEvidence{IsNone: true})
				cluster.restartNodes(cluster.Nodes...)
				cluster.requireNoSignatures(reason)
				cluster.configureEvidence(configuration.OutsideEvidence)
			}

			// With the latest disks it is a plain cold start.
			cluster.killNodes(cluster.Nodes...)
			cluster.restoreSnapshots(disk.BlockLevel, latest...)
			cluster.startNodes(cluster.Nodes...)
			cluster.requireRecovery()
			cluster.waitForCurrentTree(checkpointURL)
		})
	}
}

func TestForkFoundWhileServingHaltsEveryNode(t *testing.T) {
	cluster := startAsynchronousEvidenceCluster(t)
	cluster.appendEntries(10)
	cluster.killNodes(cluster.Nodes...)
	older := cluster.takeSnapshots(cluster.Nodes...)
	mirror, shardURL, _ := cluster.startMirror()
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	cluster.waitForCurrentTree(shardURL + "checkpoint")

	// The cold start misses the rollback, because no source is configured.
	cluster.killNodes(cluster.Nodes...)
	cluster.restoreSnapshots(disk.BlockLevel, older...)
	cluster.configureEvidence(config.OutsideEvidence{IsNone: true})
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)

	// Only detector reads the mirror, so the other nodes halt on the lock's record.
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	_, detector, _ := cluster.findRoles()
	cluster.restartNodes(detector)
	cluster.waitUntil(func() error {
		for _, node := range cluster.Nodes {
			if status, _ := cluster.FetchBody(t.Context(), node.AdminURL+"/status.json"); !strings.Contains(string(status), "the log has forked") {
				_, err := cluster.RunCommand(t.Context(), "shard", "move", cluster.Target.Logs[0].Name, detector.Name,
					"--operator", cluster.GetBundles().OperatorDirectory())
				return errors.Join(fmt.Errorf("%s reports no fork", node), err)
			}
		}
		return nil
	})
	cluster.submitRefusedChains(3, cluster.Nodes...)
	last := cluster.readCheckpoint(detector)
	cluster.submitRefusedChains(3, cluster.Nodes...)
	require.Equal(t, last.Text, cluster.readCheckpoint(detector).Text)
	cluster.requireDurableHalt("the log has forked")
}

func TestColdStartNeedsASourceThatIsCurrent(t *testing.T) {
	cluster := startAsynchronousEvidenceCluster(t)
	cluster.appendEntries(10)
	mirror, shardURL, mirrorServer := cluster.startMirror()
	witness, witnessServer := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
	cluster.configureEvidence(config.OutsideEvidence{Witnesses: []config.Witness{witness}, Mirror: mirror})

	// The empty mirror answers, but says nothing about what the witness has seen.
	require.NoError(t, witnessServer.Pause())
	cluster.restartNodes(cluster.Nodes...)
	cluster.requireNoSignatures("lag too far behind")
	require.NoError(t, witnessServer.Resume())
	cluster.waitForWrites(cluster.Nodes...)
	cluster.waitForCurrentTree(shardURL + "checkpoint")

	// Receipts need no source, and a cold start needs only one that is current.
	require.NoError(t, witnessServer.Pause())
	require.NoError(t, mirrorServer.Pause())
	cluster.waitForWrites(cluster.Nodes...)
	cluster.restartNodes(cluster.Nodes...)
	require.NoError(t, mirrorServer.Resume())
	cluster.requireRecovery()
}

// This is the runbook's procedure. A witness that is current does not replace the mirror.
func TestPowerCutWhileTheMirrorIsDown(t *testing.T) {
	cluster := startAsynchronousEvidenceCluster(t)
	witness, _ := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
	shardURL, mirrorServer := cluster.restartWithMirror(witness)
	original, err := config.Load(cluster.Nodes[0].GetConfigFile())
	require.NoError(t, err)
	require.NoError(t, mirrorServer.Pause())
	cluster.appendEntries(10)
	cluster.restartNodes(cluster.Nodes...)
	cluster.requireNoSignatures("waiting for the mirror")
	cluster.waitUntil(func() error {
		if output, _ := cluster.runOperator(time.Minute, "status"); !strings.Contains(output, "OUTAGE.\n\nThe mirror does not answer after a cold start.") {
			return fmt.Errorf("the first finding is not the mirror: %s", output)
		}
		return nil
	})

	cluster.configureEvidence(config.OutsideEvidence{Witnesses: original.OutsideEvidence.Witnesses})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)

	require.NoError(t, mirrorServer.Resume())
	cluster.configureEvidence(original.OutsideEvidence)
	for _, node := range cluster.Nodes {
		cluster.waitUntilReady(cluster.Nodes...)
		cluster.restartNodes(node)
	}
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	cluster.restartNodes(cluster.Nodes...)
	cluster.requireRecovery()
}

func TestSourcesFollowAFailover(t *testing.T) {
	cluster := startEvidenceCluster(t)
	cluster.appendEntries(tileWidth + 10)
	mirror, shardURL, _ := cluster.startMirror()
	first, _ := cluster.startWitness("first.test", harness.GenerateEd25519Key)
	second, _ := cluster.startWitness("second.test", cosignature.GenerateMLDSAKey, "--ml-dsa")
	cluster.configureEvidence(config.OutsideEvidence{Witnesses: []config.Witness{first, second}, Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.waitForCurrentTree(shardURL + "checkpoint")

	sequencer, other, _ := cluster.findRoles()
	require.NoError(t, sequencer.Process().Pause())
	chain := cluster.issueChain()
	cluster.logChain(other, chain)
	require.NoError(t, sequencer.Process().Resume())
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	for _, node := range cluster.Nodes {
		cluster.waitForCurrentTree(node.GetShardURL("checkpoint.witnessed"), first, second)
	}

	for _, path := range []string{"checkpoint", "tile/data/000", "tile/0/000", "tile/1/000.p/1", fmt.Sprintf("issuer/%x", ct.NewIssuer(chain[1]).Fingerprint)} {
		expected, err := cluster.SendRequest(t.Context(), http.MethodGet, other.GetShardURL(path), nil)
		require.NoError(t, err)
		actual, err := cluster.SendRequest(t.Context(), http.MethodGet, shardURL+path, nil)
		require.NoError(t, err)
		for _, field := range []string{"Content-Type", "Cache-Control", "Content-Encoding"} {
			require.Equal(t, expected.Header.Get(field), actual.Header.Get(field), "%s of %s", field, path)
		}
		if path != "checkpoint" {
			require.Equal(t, expected.Body, actual.Body, path)
		}
	}
}

// The service matches If-Match only without quotes, and verifies each request's signature.
func TestLostClusterIsRebuiltReadOnlyFromTheMirror(t *testing.T) {
	cluster := startAsynchronousEvidenceCluster(t)
	mirror, shardURL, _ := cluster.startMirror()
	var refusesTiles atomic.Bool
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		switch {
		case strings.HasPrefix(request.Header.Get("If-Match"), `"`):
			return http.StatusPreconditionFailed
		case refusesTiles.Load() && request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/tile/"):
			return http.StatusForbidden
		default:
			return http.StatusOK
		}
	})
	witness, _ := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
	cluster.configureEvidence(config.OutsideEvidence{Witnesses: []config.Witness{witness}, Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	chain := cluster.issueChain()
	cluster.logChain(cluster.Nodes[0], chain)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.appendEntries(tileWidth + 9)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	cluster.verifyHistory()

	// The last entry reaches monitors and the generation record, but not the mirror's tiles.
	refusesTiles.Store(true)
	cluster.appendEntries(1)
	cluster.waitForGenerationRecord(shardURL)
	cluster.killNodes(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.NoError(t, disk.Wipe(node.DataDirectory))
	}
	mirrored, err := cluster.FetchBody(t.Context(), shardURL+"checkpoint")
	require.NoError(t, err)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)

	shard := cluster.Target.Logs[0].Name
	cluster.requireTotalLossReport("import cutover --read-only")
	_, err = cluster.runOperator(time.Minute, "shard", "create", shard)
	require.ErrorContains(t, err, "may have signed")
	_, err = cluster.runOperator(time.Minute, "shard", "create", shard, "--confirm", shard)
	require.ErrorContains(t, err, "outside evidence has a checkpoint of size 267")
	_, err = cluster.runOperator(3*time.Minute, "import", "cutover", "--read-only", "--min-checkpoint-age=5s", shard, "s3://"+path.Join(mirror.Bucket, mirror.Prefix, shard),
		"--s3-endpoint", mirror.Endpoint, "--s3-region", mirror.Region, "--s3-credentials-file", mirror.CredentialsFile)
	require.NoError(t, err)

	requireMirroredShard := func() {
		cluster.waitUntilReady(cluster.Nodes...)
		for _, node := range cluster.Nodes {
			require.Contains(t, string(mirrored), cluster.readCheckpoint(node).Text)
			require.Zero(t, cluster.logChain(node, chain))
			require.Equal(t, http.StatusForbidden, cluster.submitUntil(node, cluster.issueChain(), time.Minute).StatusCode)
			cluster.waitUntil(func() error {
				_, err := cluster.FetchBody(t.Context(), node.URL+"/health")
				return err
			})
		}
	}
	requireMirroredShard()
	cluster.restartNodes(cluster.findSequencer(cluster.Nodes...))
	requireMirroredShard()
	cluster.restartNodes(cluster.Nodes...)
	requireMirroredShard()
	for _, command := range [][]string{{"fsck", shard}, {"status", "--wait", "30s"}} {
		_, err = cluster.runOperator(time.Minute, command...)
		require.NoError(t, err)
	}
	current, err := cluster.FetchBody(t.Context(), shardURL+"checkpoint")
	require.NoError(t, err)
	require.Equal(t, mirrored, current)

	// The last entry has a receipt, but was never uploaded.
	rebuiltSize := cluster.readCheckpoint(cluster.Nodes[0]).TreeSize
	testutil.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 267, rebuiltSize) })
}

func TestSourcesFollowRollingRestartsUnderLoad(t *testing.T) {
	installServers(t)
	cluster := startIdleCluster(t, harness.Options{ShardCount: 2})
	require.NoError(t, scenario.RunWithEvidence(t.Context(), cluster.Cluster, t.Output(), func(*harness.Cluster) error {
		cluster.runRounds(scenario.PlanRollingRestarts(3, 1), backgroundRate, scenario.MaxFailoverGap)
		return nil
	}))
}

func TestReturnedSequencerServesNoCosignaturesOfItsFormerTerm(t *testing.T) {
	cluster := startEvidenceCluster(t)
	witness, server := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
	cluster.restartWithMirror(witness)
	sequencer, other, _ := cluster.findRoles()
	cluster.waitForCurrentTree(other.GetShardURL("checkpoint.witnessed"), witness)
	require.NoError(t, server.Pause())
	for _, successor := range []*harness.Node{other, sequencer} {
		cluster.waitUntil(func() error {
			_, err := cluster.RunCommand(t.Context(), "shard", "move", cluster.Target.Logs[0].Name, successor.Name,
				"--operator", cluster.GetBundles().OperatorDirectory())
			return err
		})
		cluster.appendEntries(1)
	}
	response, err := cluster.SendRequest(t.Context(), http.MethodGet, other.GetShardURL("checkpoint.witnessed"), nil)
	require.NoError(t, err)
	require.Contains(t, string(response.Body), "no witness has answered the current sequencer yet")
}
