package deploy

import (
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
)

// This test sets no upper limit on any time. It fails if the nodes rename a metric that the report reads.
func TestWorstDayMeasuresTheLossOfASite(t *testing.T) {
	t.Parallel()
	requireProgram(t, "ip")
	requireProgram(t, "nft")
	probe := exec.CommandContext(t.Context(), "ip", "tuntap", "add", "mode", "tun")
	sites.IsolateCommand(probe)
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("this machine allows no TUN device in a user namespace: %v: %s", err, output)
	}
	directory, tools := t.TempDir(), harness.Binaries{}
	require.NoError(t, tools.Build(t.Context(), directory, harness.Harness))
	output := runProgram(t, directory, tools[harness.Harness], "worst-day", "site", "--binary", binaries[harness.Tilelog], "--directory", directory,
		"--nodes=3", "--cores-per-node=0", "--rate=100", "--tailing-monitors=1", "--timeline",
		"--start-delay=3s", "--warmup=2s", "--before=5s", "--max-fault=5s", "--after=4s")
	for _, expected := range []string{`^site \[n\d\]: (met|MISSED)`, `takeovers [^|]*\d missing heartbeats`, `peak RSS [1-9]`, `commit_phase swap +\| \d`, `Verification: PASSED`} {
		require.Regexp(t, expected, output)
	}
	median, err := strconv.Atoi(regexp.MustCompile(`p50/p99 ([^/]*)`).FindStringSubmatch(output)[1])
	require.NoError(t, err, output)
	require.GreaterOrEqual(t, median, 60, "expected at least two round trips between sites: %s", output)
}
