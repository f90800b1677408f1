package e2e

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startMirroredCluster returns once the mirror, behind a proxy with conditions, is in mode and has a checkpoint.
func startMirroredCluster(t *testing.T, mode config.MirrorMode, conditions s3.Conditions, hasWitness bool) (_ fixture, shardURL string, _ *s3.Proxy) {
	cluster := startEvidenceCluster(t)
	cluster.MirrorMode = mode
	mirror, _, err := cluster.StartMirror(t.Context())
	require.NoError(t, err)
	shardURL = cluster.GetMirrorURL(mirror)
	proxy, err := cluster.StartS3Proxy(&mirror, conditions)
	require.NoError(t, err)
	sources := config.OutsideEvidence{Mirror: mirror}
	if hasWitness {
		witness, _ := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
		sources.Witnesses = append(sources.Witnesses, witness)
	}
	cluster.configureEvidence(sources)
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.waitUntil(func() error {
		if mode == config.MirrorSynchronous && cluster.sumMetric(cluster.Nodes[0], "tilelog_shard_synchronous") == 0 {
			return fmt.Errorf("the shard is not %s", mode)
		}
		return nil
	})
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	return cluster, shardURL, proxy
}

func (cluster fixture) sumMetric(node *harness.Node, name string) (sum float64) {
	metrics := testutil.Must(cluster.FetchBody(cluster.t.Context(), node.AdminURL+"/metrics"))
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (.*)$`).FindAllSubmatch(metrics, -1) {
		sum += testutil.Must(strconv.ParseFloat(string(match[1]), 64))
	}
	return sum
}

func TestIdleSynchronousShardWritesLittleAndKeepsItsCosignature(t *testing.T) {
	cluster, _, proxy := startMirroredCluster(t, config.MirrorSynchronous, s3.Conditions{}, true)
	sequencer := cluster.findSequencer(cluster.Nodes...)
	cluster.waitForCurrentTree(sequencer.GetShardURL("checkpoint.witnessed"))
	before, checkpoints := proxy.GetCounts(), map[string]bool{}
	for startTime := time.Now(); len(checkpoints) < 3; time.Sleep(100 * time.Millisecond) {
		require.Less(t, time.Since(startTime), time.Minute)
		checkpoints[cluster.readCheckpoint(sequencer).Text] = true
		testutil.Must(cluster.FetchBody(t.Context(), sequencer.GetShardURL("checkpoint.witnessed")))
	}
	after := proxy.GetCounts()
	// A ring object is sent twice if its PUT takes 100 ms. That includes the object before the first checkpoint.
	ringClass := s3.RequestClass{Method: http.MethodPut, Object: "mirror/ring"}
	hedgeCount := after[ringClass].RepeatedRequests - before[ringClass].RepeatedRequests
	require.LessOrEqual(t, hedgeCount, int64(3))
	for object, maxCount := range map[string]int64{"checkpoint": 2, "mirror/ring": 2 + hedgeCount, "mirror/generation": 0, "tile": 0, "tile/data": 0} {
		class := s3.RequestClass{Method: http.MethodPut, Object: object}
		require.LessOrEqual(t, after[class].Requests-before[class].Requests, maxCount, object)
	}
	require.NotContains(t, cluster.FormatLogs(1000), "outside evidence is lagging")
}

func TestMirrorWithOneWritePerKeyAndSecondFollowsAFailover(t *testing.T) {
	installServers(t)
	t.Parallel()
	for _, mode := range []config.MirrorMode{config.MirrorAsynchronous, config.MirrorSynchronous} {
		t.Run(string(mode), func(t *testing.T) {
			conditions := s3.RemoteService
			conditions.LimitsWrites = true
			cluster, shardURL, proxy := startMirroredCluster(t, mode, conditions, false)
			class := s3.RequestClass{Method: http.MethodPut, Object: "checkpoint"}
			before := proxy.GetCounts()[class]
			cluster.startLoad()
			cluster.waitUntil(func() error {
				if count := proxy.GetCounts()[class].Requests - before.Requests; count < 6 {
					return fmt.Errorf("%d checkpoints were written", count)
				}
				return nil
			})
			require.Equal(t, before.ThrottledRequests, proxy.GetCounts()[class].ThrottledRequests)
			sequencer := cluster.findSequencer(cluster.Nodes...)
			cluster.killNodes(sequencer)
			cluster.waitForWrites(cluster.Exclude(sequencer)...)
			cluster.startNodes(sequencer)
			cluster.requireRecovery()
			cluster.waitForCurrentTree(shardURL + "checkpoint")
		})
	}
}

func TestMembersUploadTheTilesAlsoWhileOneIsPaused(t *testing.T) {
	const uploadsName = "tilelog_evidence_uploaded_tiles_total"
	cluster, shardURL, _ := startMirroredCluster(t, config.MirrorSynchronous, s3.Conditions{}, false)
	sequencer, second, third := cluster.findRoles()
	cluster.appendEntries(4 * tileWidth)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	require.Positive(t, cluster.sumMetric(second, uploadsName))
	require.Positive(t, cluster.sumMetric(third, uploadsName))

	require.NoError(t, third.Process().Pause())
	defer func() { require.NoError(t, third.Process().Resume()) }()
	require.NoError(t, parallel.VisitRange(t.Context(), tileWidth, 0, 2*tileWidth, func(ctx context.Context, _ int) error {
		return harness.WaitForWrites(ctx, sequencer)
	}))
	expected, _, _ := strings.Cut(cluster.readCheckpoint(sequencer).Text, "\n\n")
	cluster.waitUntil(func() error {
		body, err := cluster.FetchBody(t.Context(), shardURL+"checkpoint")
		if err == nil && !strings.HasPrefix(string(body), expected) {
			err = fmt.Errorf("the mirror serves %q, expected %q", body, expected)
		}
		return err
	})
	for _, path := range []string{"tile/data/004", "tile/data/005", "tile/0/004", "tile/0/005"} {
		require.Equal(t, cluster.readPath(sequencer, path), testutil.Must(cluster.FetchBody(t.Context(), shardURL+path)), path)
	}
}
