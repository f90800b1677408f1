package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/operator/admin"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

var screenshotFile = flag.String("screenshot", "", "`file` to which TestStatusPageShowsFailover writes a PNG image")

// browserPage is a tab of headless Chromium.
type browserPage struct {
	t   *testing.T
	tab context.Context
}

func openPage(t *testing.T, url string) browserPage {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(requireProgram(t, "chromium")), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	browser, closeBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(closeBrowser)
	tab, closeTab := chromedp.NewContext(browser)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(1232, 600), chromedp.Navigate(url)))
	return browserPage{t, tab}
}

func (page browserPage) checkText(selector, pattern string) error {
	text, err := chromedp.Run(page.tab, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
	if err == nil && !regexp.MustCompile(pattern).MatchString(text) {
		err = fmt.Errorf("%s has the text %q, expected %s", selector, text, pattern)
	}
	return err
}

func (page browserPage) waitForText(selector, pattern string) {
	page.t.Helper()
	require.NoError(page.t, harness.WaitUntil(page.tab, func() error { return page.checkText(selector, pattern) }))
}

// waitForShardRow expects the first shard's current sequencer, which can change during the wait.
func (page browserPage) waitForShardRow(nodes []*harness.Node, copyCount string) {
	page.t.Helper()
	require.NoError(page.t, harness.WaitUntil(page.tab, func() error {
		return page.checkText("#shards", `^\w+\tactive\t`+findSequencer(page.t, nodes).Name+`\t.*\t`+copyCount+`\t–\t`+copyCount)
	}))
}

// moveShards returns once target reports that it is the sequencer of every shard.
func moveShards(t *testing.T, cluster *harness.Cluster, target *harness.Node) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func() error {
		status, err := target.ReadStatus(t.Context())
		for _, shard := range status.Shards {
			if shard.Sequencer != target.Name {
				_, moveErr := cluster.RunCommand(t.Context(), "shard", "move", shard.Name, target.Name, "--operator", cluster.GetBundles().OperatorDirectory())
				err = errors.Join(err, fmt.Errorf("shard %s had the sequencer %q, expected %s", shard.Name, shard.Sequencer, target.Name), moveErr)
			}
		}
		return err
	}))
}

func (page browserPage) saveScreenshot(path string) {
	image, err := chromedp.Run(page.tab, chromedp.FullScreenshot(100))
	require.NoError(page.t, err)
	require.NoError(page.t, os.WriteFile(path, image, 0o600))
}

// requireDiagnosis expects health and a first cause from `tilelog status`, and the same finding on the page.
func (page browserPage) requireDiagnosis(cluster *harness.Cluster, step string, health diagnosis.Health, causePattern string) (finding diagnosis.Finding) {
	page.t.Helper()
	page.waitForText("#findings", "^"+causePattern)
	page.waitForText("#health", "^"+string(health)+"$")
	page.saveScreenshot(filepath.Join(page.t.ArtifactDir(), step+".png"))
	require.NoError(page.t, harness.WaitUntil(page.tab, func() error {
		var report diagnosis.Report
		output := runStatus(page.t, cluster, "--json")
		if json.Unmarshal([]byte(output), &report) != nil || report.Health != health || !regexp.MustCompile(causePattern).MatchString(report.Findings[0].Cause) {
			return fmt.Errorf("expected %s with the cause %s: %s", health, causePattern, output)
		}
		finding = report.Findings[0]
		return nil
	}))
	page.waitForText("#findings", "^"+causePattern+`.*\s+Effect: `+regexp.QuoteMeta(finding.Effect)+`\s+Next step: `+regexp.QuoteMeta(strings.ReplaceAll(finding.NextStep, "`", "")))
	return finding
}

// runStatus returns the standard output, whatever the exit status.
func runStatus(t *testing.T, cluster *harness.Cluster, flag string) string {
	output, _ := exec.CommandContext(t.Context(), binaries[harness.Tilelog], "status", flag, "--operator", cluster.GetBundles().OperatorDirectory()).Output()
	return string(output)
}

func TestStatusNamesCauseEffectAndNextStep(t *testing.T) {
	requireProgram(t, "chromium")
	cluster := startCluster(t, 2)
	n1, n2, n3, shard := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2], cluster.Target.Logs[0].Name
	runCommand := func(arguments ...string) {
		_, err := cluster.RunCommand(t.Context(), append(arguments, "--operator", cluster.GetBundles().OperatorDirectory())...)
		require.NoError(t, err)
	}
	page := openPage(t, n1.AdminURL)
	page.waitForText("#health", "^healthy$")
	successor := cluster.Exclude(findSequencer(t, cluster.Nodes))[0]
	runCommand("shard", "move", shard, successor.Name)
	page.waitForText("#moves", shard+`(, \w+)?\tn\d(, n\d)? → (n\d, )?`+successor.Name)

	options := harness.NewLoadOptions(submissionRate)
	options.Duration, options.InvalidShare = 2*time.Second, 0.75
	_, err := cluster.RunLoad(t.Context(), options)
	require.NoError(t, err)
	page.requireDiagnosis(cluster, "rejections", diagnosis.Degraded, `\d+% of recent submissions were rejected`)
	page.waitForText("#clients", `submit\t127\.`)
	require.Regexp(t, `submit +400 \w+ .* 127\..* chain\[`, runStatus(t, cluster, "--clients"))

	require.NoError(t, harness.KillNodes(n3))
	page.requireDiagnosis(cluster, "one-down", diagnosis.Degraded, `Node n3 does not answer\.`)

	require.NoError(t, harness.KillNodes(n2))
	page.requireDiagnosis(cluster, "two-down", diagnosis.Outage, `Nodes n2 and n3 do not answer, so the write set has no majority\.`)
	page.waitForText("#shards", `^\w+\tunavailable\t\S+\t–\t`)

	require.NoError(t, harness.StartNodes(n2, n3))
	require.NoError(t, harness.WaitUntilReady(t.Context(), cluster.Nodes...))
	require.NoError(t, harness.KillNodes(cluster.Nodes...))
	require.NoError(t, harness.StartNodes(n1, n2))
	startTime := time.Now()
	waitForMetrics(t, cluster, n2, `tilelog_shard_awaited_member{member="n3",shard="`+shard+`"} 1`)
	t.Logf("the metric names the absent node %s after the start", time.Since(startTime))
	finding := page.requireDiagnosis(cluster, "power-cut", diagnosis.Outage, `Node n3 does not answer, and no majority of the write set has kept running`)
	require.Contains(t, finding.NextStep, "`tilelog recover`")
	runCommand("recover")
	page.waitForText("#health", "^degraded$")
}

// This test is serial, because Chromium's startup starves other clusters on 2 cores.
func TestStatusPageShowsFailover(t *testing.T) {
	requireProgram(t, "chromium")
	cluster := startCluster(t, 2)
	sequencer := findSequencer(t, cluster.Nodes)
	survivors := cluster.Exclude(sequencer)
	_, err := cluster.StartLoad(t.Context(), harness.NewLoadOptions(submissionRate))
	require.NoError(t, err)

	page := openPage(t, survivors[1].AdminURL)
	page.waitForText("#health", "^healthy$")
	page.waitForShardRow(cluster.Nodes, "3 of 3")
	page.waitForText("#nodes", `lock \(leader\)`)
	page.waitForText("#rate p", `receipts [1-9]`)
	page.waitForText("#latency p", `p99 \d`)
	const screenshotDelay = 11 * time.Second
	if *screenshotFile != "" {
		time.Sleep(screenshotDelay)
	}

	// A node that was late during Chromium's startup has handed its shards over.
	moveShards(t, cluster, sequencer)
	require.NoError(t, harness.KillNodes(sequencer))
	page.waitForText("#health", "^degraded$")
	page.waitForText("#nodes", sequencer.Name+`\tdown`)
	page.waitForText("#failovers", cluster.Target.Logs[0].Name+`, `+cluster.Target.Logs[1].Name+`\t`+sequencer.Name+` → n\d(, n\d)?\tmissing heartbeats\t[\d.,]+ ms\t[\d,]{3,} ms`)
	page.waitForShardRow(survivors, "2 of 3")
	page.waitForText("#rate p", `receipts [1-9]`)

	require.NoError(t, sequencer.Start())
	page.waitForText("#health", "^healthy$")
	if *screenshotFile != "" {
		time.Sleep(screenshotDelay)
		page.saveScreenshot(*screenshotFile)
	}
	require.NoError(t, harness.KillNodes(survivors[1]))
	page.waitForText("#health", "^disconnected$")
}

func TestStatusPageComputesTrafficAndEscapesText(t *testing.T) {
	const markup = `<img src="x" onerror="alert(1)">`
	var pollCount, clock, pollMilliseconds atomic.Uint64
	pollMilliseconds.Store(2000)
	server := httptest.NewServer(admin.NewServer(admin.Options{ReadOverview: func(context.Context) admin.Overview {
		count := pollCount.Add(1)
		counters := admin.Traffic{Receipts: 1000 * count, Refusals: 7 * count, Rejections: 3 * count, Duplicates: 5 * count, Latency: []admin.Bucket{
			{Seconds: 0.01, Count: 0}, {Seconds: 0.02, Count: 500 * count}, {Seconds: 0.12, Count: 1000 * count},
		}}
		return admin.Overview{
			Time:        ct.Timestamp(clock.Add(pollMilliseconds.Load())),
			Report:      diagnosis.Report{Findings: []diagnosis.Finding{{Details: []string{markup}}}},
			Submissions: traffic.Report{Errors: []traffic.ErrorRate{{Samples: []traffic.Sample{{Message: markup}}}}},
			Status: admin.Status{Nodes: []topology.Node{}, Shards: []admin.ShardStatus{
				{Name: "a", Error: markup},
				{Name: "b", MirrorStatus: operatorpb.MirrorStatus{EntryObstacle: markup}},
				{Name: "c", MirrorMode: protocol.Synchronous, MirrorStatus: operatorpb.MirrorStatus{IsBucketComplete: new(false)}},
				{Name: "d", MirrorMode: protocol.Synchronous, MirrorStatus: operatorpb.MirrorStatus{IsBucketComplete: new(true)}},
			}},
			// n3 restarts between polls, so its counters are not comparable.
			Activity: []admin.Activity{{Node: "n1", Traffic: counters}, {Node: "n2", Traffic: counters}, {Node: "n3", BootID: fmt.Sprint(count), Traffic: counters}},
		}
	}}).Handler)
	t.Cleanup(server.Close)
	page := openPage(t, server.URL)
	page.waitForText("#findings", regexp.QuoteMeta(markup))
	page.waitForText("#errors", regexp.QuoteMeta(markup))
	page.waitForText("#shards", `\t–\nb\t.*\tasynchronous, entering\nc\t.*\tsynchronous, incomplete\nd\t.*\tsynchronous$`)
	page.waitForText("#rate p", `^● receipts 1,000\s● refusals 7\s● rejections 3\s● duplicates 5$`)
	page.waitForText("#latency p", `^● p50 20\s● p99 118$`)
	pollMilliseconds.Store(60_000) // An interval without samples has no rate.
	page.waitForText("#rate p", `^● receipts –`)
}

func TestStatusPageShowsOneRowForAFailoverOfManyShards(t *testing.T) {
	startTime := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var takeovers []admin.Takeover
	for i := range 20 {
		takeovers = append(takeovers, admin.Takeover{
			Time: startTime.Add(time.Duration(i) * 10 * time.Millisecond), Shard: ct.ShardName(fmt.Sprint("s", i)), Epoch: 1, From: "n1", To: "n2",
			Cause: "silence", Seconds: 0.001 * float64(i), CommitGapSeconds: 0.5,
		})
	}
	takeovers = append(takeovers, admin.Takeover{Time: startTime.Add(time.Minute), Shard: "s0", Epoch: 2, From: "n2", To: "n3", Cause: "silence", Seconds: 0.1, CommitGapSeconds: 0.6})
	server := httptest.NewServer(admin.NewServer(admin.Options{ReadOverview: func(context.Context) admin.Overview {
		return admin.Overview{
			Status: admin.Status{Nodes: []topology.Node{}, Shards: []admin.ShardStatus{}}, Report: diagnosis.Report{Findings: []diagnosis.Finding{}},
			Activity: []admin.Activity{{Node: "n2", Takeovers: takeovers}},
		}
	}}).Handler)
	t.Cleanup(server.Close)
	openPage(t, server.URL).waitForText("#failovers", `^2027-01-01 00:01:00\ts0\tn2 → n3\tsilence\t100 ms\t600 ms\n2027-01-01 00:00:00\t20 shards\tn1 → n2\tsilence\t19 ms\t500 ms$`)
}
