package deploy

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/admin"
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

func (page browserPage) waitForText(selector, pattern string) {
	page.t.Helper()
	require.NoError(page.t, harness.WaitUntil(page.tab, func() error {
		text, err := chromedp.Run(page.tab, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
		if err == nil && !regexp.MustCompile(pattern).MatchString(text) {
			err = fmt.Errorf("%s has the text %q, expected %s", selector, text, pattern)
		}
		return err
	}))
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
	page.waitForText("#shards", `^\w+\tactive\t`+sequencer.Name+`\t.*\t3 of 3\t–\t3 of 3`)
	page.waitForText("#nodes", `lock \(leader\)`)
	page.waitForText("#rate p", `receipts [1-9]`)
	page.waitForText("#latency p", `p99 \d`)
	const screenshotDelay = 11 * time.Second
	if *screenshotFile != "" {
		time.Sleep(screenshotDelay)
	}

	require.NoError(t, harness.KillNodes(sequencer))
	page.waitForText("#health", "^degraded$")
	page.waitForText("#nodes", sequencer.Name+`\tdown`)
	page.waitForText("#failovers", cluster.Target.Logs[0].Name+`\t`+sequencer.Name+` → n\d\tmissing heartbeats\t[\d.,]+ ms\t[\d,]{3,} ms`)
	page.waitForText("#shards", `^\w+\tactive\t`+findSequencer(t, survivors).Name+`\t.*\t2 of 3\t–\t2 of 3`)
	page.waitForText("#rate p", `receipts [1-9]`)

	require.NoError(t, sequencer.Start())
	page.waitForText("#health", "^healthy$")
	if *screenshotFile != "" {
		time.Sleep(screenshotDelay)
		image, err := chromedp.Run(page.tab, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*screenshotFile, image, 0o600))
	}
	require.NoError(t, harness.KillNodes(survivors[1]))
	page.waitForText("#health", "^disconnected$")
}

func TestStatusPageComputesTrafficAndEscapesText(t *testing.T) {
	const markup = `<img src="x" onerror="alert(1)">`
	var pollCount atomic.Uint64
	server := httptest.NewServer(admin.NewServer(admin.Options{ReadOverview: func(context.Context) admin.Overview {
		count := pollCount.Add(1)
		traffic := admin.Traffic{Receipts: 1000 * count, Refusals: 7 * count, Latency: []admin.Bucket{
			{Seconds: 0.01, Count: 0}, {Seconds: 0.02, Count: 500 * count}, {Seconds: 0.12, Count: 1000 * count},
		}}
		return admin.Overview{
			Time:   ct.Timestamp(2000 * count),
			Status: admin.Status{Nodes: []topology.Node{}, Shards: []admin.ShardStatus{{Name: "a", Error: markup}}},
			// n3 restarts between polls, so its counters are not comparable.
			Activity: []admin.Activity{{Node: "n1", Traffic: traffic}, {Node: "n2", Traffic: traffic}, {Node: "n3", BootID: fmt.Sprint(count), Traffic: traffic}},
		}
	}}).Handler)
	t.Cleanup(server.Close)
	page := openPage(t, server.URL)
	page.waitForText("#problems", regexp.QuoteMeta(markup))
	page.waitForText("#rate p", `^● receipts 1,000\s● refusals 7$`)
	page.waitForText("#latency p", `^● p50 20\s● p99 118$`)
}
