package deploy

import (
	"context"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/operator/admin"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

func (page browserPage) evaluateInteger(expression string) int {
	value, err := chromedp.Run(page.tab, chromedp.Evaluate[int](expression))
	require.NoError(page.t, err)
	return value
}

func TestStatusNamesEmptyMemberAndRequiredDisk(t *testing.T) {
	requireProgram(t, "chromium")
	cluster := startCluster(t, 1)
	absent, empty, survivor := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	page := openPage(t, survivor.URL+"/"+cluster.Target.Logs[0].Name)
	page.waitForText("body", "Submission prefix") // The index page needs no trailing slash.
	require.NoError(t, chromedp.Do(page.tab, chromedp.Navigate(survivor.AdminURL)))

	require.NoError(t, harness.KillNodes(absent, empty))
	require.NoError(t, os.RemoveAll(empty.DataDirectory))
	require.NoError(t, empty.Start())
	finding := page.requireDiagnosis(cluster, "empty-member", diagnosis.Outage, `Node n1 does not answer, and node n2 has an empty`)
	require.Contains(t, finding.NextStep, "Start node n1 with the original data directory")
	require.NoError(t, absent.Start())
	require.NoError(t, harness.WaitUntilReady(t.Context(), cluster.Nodes...))
}

func TestStatusPageMarksEveryFailoverAndFitsNarrowViewport(t *testing.T) {
	const failoverCount = 40
	now := time.Now()
	activity := admin.Activity{Node: "n1"}
	for i := range failoverCount {
		activity.Takeovers = append(activity.Takeovers, admin.Takeover{Shard: "a", Epoch: uint64(i), Time: now.Add(-time.Duration(i) * time.Second / 2)})
	}
	server := httptest.NewServer(admin.NewServer(admin.Options{ReadOverview: func(context.Context) admin.Overview {
		return admin.Overview{
			Time: ct.Timestamp(now.UnixMilli()), Report: diagnosis.Report{Findings: []diagnosis.Finding{}}, Activity: []admin.Activity{activity},
			Submissions: traffic.Report{Errors: []traffic.ErrorRate{{Samples: []traffic.Sample{{Message: strings.Repeat("message ", 20)}}}}},
			Status:      admin.Status{Nodes: []topology.Node{}, Shards: []admin.ShardStatus{}},
		}
	}}).Handler)
	t.Cleanup(server.Close)
	page := openPage(t, server.URL)
	require.NoError(t, chromedp.Do(page.tab, chromedp.EmulateViewport(375, 600)))
	page.waitForText("#errors", "message")
	assert.Equal(t, failoverCount, page.evaluateInteger(`document.querySelectorAll("#rate line.failover").length`))
	assert.Less(t, page.evaluateInteger(`document.querySelector("#errors tr").offsetHeight`), 100)
}
