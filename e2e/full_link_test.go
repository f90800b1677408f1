package e2e

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const (
	// isolationVariable marks the copy of the test process that has its own network namespace.
	isolationVariable = "TILELOG_TEST_IS_ISOLATED"
	limitLinkScript   = "ip link set lo up mtu 1500 && tc qdisc add dev lo root tbf rate 20mbit burst 32k latency 50ms"
)

// runOnLimitedLink repeats the test in a new process, whose loopback device carries 20 Mbit/s.
func runOnLimitedLink(t *testing.T) {
	runIsolated := func(arguments ...string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), "sh", append([]string{"-c", limitLinkScript + ` && exec "$@"`, "sh"}, arguments...)...)
		command.Env = append(os.Environ(), isolationVariable+"=true")
		sites.IsolateCommand(command)
		return command.CombinedOutput()
	}
	if output, err := runIsolated("true"); err != nil {
		t.Skipf("a limited link needs user namespaces, iproute2 and the tbf queue: %v: %s", err, output)
	}
	output, err := runIsolated(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$", "-binary", binaries[harness.Tilelog], "-node-binary", binaries[harness.FaultNode])
	t.Logf("%s", output)
	require.NoError(t, err)
}

// The link carries the rate before the stall, and a slower machine only lowers the counts after it.
// See journal/bug-retries-fill-slow-links.md.
func TestReceiptsResumeAfterRetriesHaveFilledTheLink(t *testing.T) {
	const rate, stallDuration, measuredSeconds = 200, 14 * time.Second, 8
	if os.Getenv(isolationVariable) == "" {
		t.Parallel()
		runOnLimitedLink(t)
		return
	}
	cluster, _ := startSerialDev(t, "--shards", "1")
	options := harness.NewLoadOptions(rate)
	options.DrainTimeout = time.Millisecond
	traffic := testutil.Must(cluster.StartLoad(t.Context(), options))
	startTime := time.Now()
	cluster.waitForStatus(cluster.Nodes[:1], "the tree to grow", func(status harness.Status) bool { return status.Shards[0].TreeSize > 2*rate })

	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Process().Pause())
	}
	time.Sleep(stallDuration)
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Process().Resume())
	}
	// Two seconds cover a takeover.
	firstSecond := int(time.Since(startTime)/time.Second) + 3
	time.Sleep(time.Until(startTime.Add(time.Duration(firstSecond+measuredSeconds+1) * time.Second)))
	var receiptCounts []int64
	for _, second := range testutil.Must(traffic.Stop()).Series[firstSecond:][:measuredSeconds] {
		receiptCounts = append(receiptCounts, second.Receipts)
	}
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.GreaterOrEqual(t, slices.Min(receiptCounts), int64(rate/2), "receipts in each second: %v", receiptCounts)
	})
}
