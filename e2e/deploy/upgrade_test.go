package deploy

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// firstRelease has wire protocol 1 and format version 1.
const firstRelease = "7b3c1ef"

func TestUpgradeFromFirstReleaseUnderLoad(t *testing.T) {
	previousBinary := installRevision(t, firstRelease, "v0.0.1")
	t.Parallel()
	dev := startDev(t, previousBinary)
	traffic, err := dev.StartLoad(t.Context(), harness.NewLoadOptions(3*submissionRate))
	require.NoError(t, err)

	status := exec.CommandContext(t.Context(), binaries[harness.Tilelog], "status", "--operator", "config/operator")
	status.Dir = dev.Supervisor.DataDirectory
	output, err := status.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "runs a release without wire protocol")
	time.Sleep(2 * time.Second)

	for _, node := range dev.Nodes {
		require.NoError(t, node.Stop(t.Context()))
		node.Command[0] = binaries[harness.Tilelog]
	}
	for _, node := range dev.Nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, harness.WaitUntilReady(t.Context(), dev.Nodes...))

	report, err := traffic.Stop()
	require.NoError(t, err)
	result, err := dev.VerifyHistory(t.Context(), 30*time.Second)
	require.NoError(t, err)
	t.Log(result)
	require.Equal(t, report.Submissions, report.Receipts)

	t.Run("the first release refuses format 2", func(t *testing.T) {
		node := extractFixture(t, "testdata/format-2.tar.xz")
		// The first release would otherwise stop at the unknown field, before it reads the data.
		configuration, err := config.Load(node.bundles.ConfigFile(singleNodeName))
		require.NoError(t, err)
		configuration.Revision = 0
		require.NoError(t, configuration.Save(node.bundles.ConfigFile(singleNodeName)))
		expectedHashes := hashFiles(t, filepath.Join(node.directory, "data"))
		ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
		defer cancel()
		output, err := exec.CommandContext(ctx, previousBinary, node.command[1:]...).CombinedOutput()
		t.Logf("%s", output)
		require.EqualError(t, err, "exit status 1")
		require.Contains(t, string(output), "format version 2")
		require.Equal(t, expectedHashes, hashFiles(t, filepath.Join(node.directory, "data")))
	})
}
