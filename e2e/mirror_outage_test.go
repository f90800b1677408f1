package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

// waitUntilLaterRecordIsRequired waits until the shard's head requires a checkpoint in the mirror that is signed after this call.
func (cluster fixture) waitUntilLaterRecordIsRequired() {
	connection, err := operator.Connect(cluster.t.Context(), cluster.GetBundles().OperatorDirectory())
	require.NoError(cluster.t, err)
	defer connection.Close()
	startTimestamp := ct.NewTimestamp(time.Now())
	cluster.waitUntil(func() error {
		record, err := connection.ReadLockRecord(cluster.t.Context(), connection.Logs[0])
		if requirement := record.Head.MirrorRequirement; err == nil && requirement.MinTimestamp <= startTimestamp {
			return fmt.Errorf("the head has %+v, expected a MinTimestamp after %d", requirement, startTimestamp)
		}
		return err
	})
}

func TestColdStartAfterAnOutageOfTheMirrorWaitsForRecover(t *testing.T) {
	cluster := startAsynchronousEvidenceCluster(t)
	mirror, shardURL, _ := cluster.startMirror()
	var isMirrorDown atomic.Bool
	cluster.interceptMirror(&mirror, func(*http.Request) int {
		if isMirrorDown.Load() {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.appendEntries(10)
	isMirrorDown.Store(true)
	cluster.waitUntilLaterRecordIsRequired()
	cluster.killNodes(cluster.Nodes...)
	isMirrorDown.Store(false)
	cluster.startNodes(cluster.Nodes...)

	cluster.requireNoSignatures("cannot rule out a restore or a copy")
	cluster.waitUntil(func() error {
		if output, _ := cluster.runOperator(time.Minute, "status"); !strings.Contains(output, "OUTAGE.\n\nThe mirror cannot confirm that the nodes have the latest history.") {
			return fmt.Errorf("the first finding is not the mirror: %s", output)
		}
		var metrics string
		for _, node := range cluster.Nodes {
			body, _ := cluster.FetchBody(t.Context(), node.AdminURL+"/metrics")
			metrics += string(body)
		}
		if sample := fmt.Sprintf("tilelog_shard_history_unverified{shard=%q} 1", cluster.Target.Logs[0].Name); !strings.Contains(metrics, sample) {
			return fmt.Errorf("no node exports %s", sample)
		}
		return nil
	})
	output, err := cluster.runOperator(time.Minute, "recover")
	require.NoError(t, err)
	require.Regexp(t, `the mirror records \d+ entries(?s:.*)Verdict: the shard can resume with 10 entries\.\nThis FORKS the log if:\n  all hosts were restored`, output)
	cluster.requireRecovery()
	cluster.waitForCurrentTree(shardURL + "checkpoint")
}
