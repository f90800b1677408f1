package deploy

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// previousRelease is the latest release. It has format version 2.
const previousRelease = "f6fdc95"

var previousRevision = flag.String("previous-revision", previousRelease, "git `revision` from which TestRollingUpgrade starts")

func startDev(t *testing.T, binary string) *harness.Dev {
	dev, err := harness.NewDev(harness.DevOptions{Directory: t.ArtifactDir(), Binary: binary, NodeCount: 3, Arguments: []string{"--shards", "2"}})
	require.NoError(t, err)
	closeAfterTest(t, dev.Cluster)
	require.NoError(t, dev.Start(t.Context()))
	require.NoError(t, harness.WaitUntilReady(t.Context(), dev.Nodes...))
	return dev
}

func TestDebianPackage(t *testing.T) {
	requireProgram(t, "dpkg-deb")
	root, packageFile := t.TempDir(), filepath.Join(t.TempDir(), "tilelog.deb")
	runProgram(t, repositoryRoot, "scripts/build-deb.sh", binaries[harness.Tilelog], packageFile)
	runProgram(t, "", "dpkg-deb", "--extract", packageFile, root)
	t.Chdir(root)
	require.Contains(t, readText(t, "usr/share/bash-completion/completions/tilelog"), "__start_tilelog")
	for _, path := range findCaptures(t, `file:///(\S+)#`, readText(t, "usr/share/doc/tilelog/deploy/alerts.yml")) {
		require.FileExists(t, path)
	}

	const unitFile = "lib/systemd/system/tilelog.service"
	binary := filepath.Join(root, findCaptures(t, `ExecStart=(\S+)`, readText(t, unitFile))[0])
	dev := startDev(t, binary)
	runProgram(t, "", binary, "load", "--cluster", dev.ClusterFile, "--rate", "60", "--duration", "1s", "--record", "load.record")
	runProgram(t, "", binary, "verify-history", "load.record")
	page, err := dev.FetchBody(t.Context(), dev.Nodes[0].AdminURL)
	require.NoError(t, err)
	require.Contains(t, string(page), "<title>tilelog</title>")

	t.Run("hardening", func(t *testing.T) {
		runProgram(t, "", requireProgram(t, "systemd-analyze"), "security", "--offline=true", "--threshold=15", filepath.Join(root, unitFile))
	})
}

// installRevision installs revision from a git URL under the tag version.
func installRevision(t *testing.T, revision, version string) (binary string) {
	repository, err := filepath.Abs(repositoryRoot)
	require.NoError(t, err)
	if err := exec.CommandContext(t.Context(), "git", "-C", repository, "cat-file", "-e", revision).Run(); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "the git history lacks commit %s: %v", revision, err)
		t.Skipf("the git history lacks commit %s: %v", revision, err)
	}
	commit := strings.TrimSpace(runProgram(t, repository, requireProgram(t, "git"), "rev-parse", revision))
	checkout, binaryDirectory := t.TempDir(), t.TempDir()
	runProgram(t, "", "git", "clone", "--no-tags", "--no-checkout", "file://"+repository, checkout)
	runProgram(t, checkout, "git", "checkout", commit)
	runProgram(t, checkout, "git", "update-ref", "refs/tags/"+version, "HEAD")
	command := exec.CommandContext(t.Context(), "go", "install", "-buildvcs=true", "./cmd/tilelog")
	command.Dir = checkout
	command.Env = append(command.Environ(), "GOBIN="+binaryDirectory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.RemoveAll(checkout))
	return filepath.Join(binaryDirectory, "tilelog")
}

// addMirror restarts the nodes with a mirror whose section has no mode.
func addMirror(t *testing.T, dev *harness.Dev) {
	mirror, _, err := dev.StartMirror(t.Context())
	require.NoError(t, err)
	require.NoError(t, dev.EditConfigurations(func(node *config.Node) { node.OutsideEvidence = config.OutsideEvidence{Mirror: mirror} }))
	for _, node := range dev.Nodes {
		require.NoError(t, node.Stop(t.Context()))
		require.NoError(t, node.Start())
		require.NoError(t, harness.WaitUntilReady(t.Context(), dev.Nodes...))
	}
}

// requireAsynchronousMajority expects that an upgraded sequencer, whose settings ask for the synchronous mode, waits for the outdated node.
func requireAsynchronousMajority(t *testing.T, dev *harness.Dev, outdated *harness.Node) {
	connection, err := operator.Connect(t.Context(), filepath.Join(dev.Supervisor.DataDirectory, "config/operator"))
	require.NoError(t, err)
	defer connection.Close()
	for _, log := range connection.Logs {
		require.NoError(t, connection.MoveShard(t.Context(), io.Discard, log, topology.NodeName(dev.Nodes[0].Name)))
	}
	var firstTimestamp ct.Timestamp
	require.NoError(t, harness.WaitUntil(t.Context(), func() error {
		record, err := connection.ReadLockRecord(t.Context(), connection.Logs[0])
		if err != nil || !record.Head.Settings.WaitsForMirror {
			return errors.Join(errors.New("the settings do not ask for the synchronous mode"), err)
		}
		require.Equal(t, protocol.Asynchronous, record.Head.Mirror.Mode, "%s runs the previous release", outdated)
		firstTimestamp = cmp.Or(firstTimestamp, record.Head.Timestamp)
		if duration := record.Head.Timestamp.Time().Sub(firstTimestamp.Time()); duration < 3*time.Second {
			return fmt.Errorf("the shard has committed with these settings for only %s", duration)
		}
		return nil
	}))
}

// It is serial, because a node that lacks CPU time refuses submissions.
func TestRollingUpgrade(t *testing.T) {
	requireProgram(t, "haproxy")
	previousBinary := installRevision(t, *previousRevision, "v0.0.1")
	require.Contains(t, runProgram(t, "", previousBinary, "version"), "tilelog v0.0.1 ")
	for name, hasMirror := range map[string]bool{"without a mirror": false, "with a mirror": true} {
		t.Run(name, func(t *testing.T) { testRollingUpgrade(t, previousBinary, hasMirror) })
	}
}

func testRollingUpgrade(t *testing.T, previousBinary string, hasMirror bool) {
	dev := startDev(t, previousBinary)
	synchronousGauge := "0"
	if hasMirror {
		addMirror(t, dev)
		synchronousGauge = "1"
	}
	_, err := dev.StartHAProxy(t.Context(), false)
	require.NoError(t, err)
	traffic, err := dev.StartLoad(t.Context(), harness.NewLoadOptions(3*submissionRate))
	require.NoError(t, err)

	binary := binaries[harness.Tilelog]
	version := findCaptures(t, `^tilelog (\S+)`, runProgram(t, "", binary, "version"))[0]
	for index, node := range dev.Nodes {
		if hasMirror && index == len(dev.Nodes)-1 {
			requireAsynchronousMajority(t, dev, node)
		}
		require.NoError(t, node.Stop(t.Context()))
		node.Command[0] = binary
		require.NoError(t, node.Start())
		runProgram(t, dev.Supervisor.DataDirectory, binary, "node", "wait", node.Name, "--operator", "config/operator")
		waitForMetrics(t, dev.Cluster, node, `tilelog_build_info{.*version="`+regexp.QuoteMeta(version)+`"} 1`)
		// An interrupted upgrade is repeated, and begins with this command.
		runProgram(t, dev.Supervisor.DataDirectory, binary, "status", "--wait", "1m", "--operator", "config/operator")
	}

	for _, log := range dev.Target.Logs {
		waitForMetrics(t, dev.Cluster, dev.Nodes[0], `tilelog_shard_synchronous{shard="`+log.Name+`"} `+synchronousGauge)
	}

	report, err := traffic.Stop()
	require.NoError(t, err)
	result, err := dev.VerifyHistory(t.Context(), harness.RecoveryTimeout)
	require.NoError(t, err)
	t.Log(result)
	require.Equal(t, report.Submissions, report.Receipts)
	require.NoError(t, traffic.ForEachEvent(func(event *history.Event) error {
		if event.Kind == history.KindSubmission && event.Receipt == nil {
			t.Logf("attempt at %s failed after %s: status %d, %q", report.Start.Add(event.Start).Format(time.StampMilli), event.End-event.Start, event.Status, event.Detail)
		}
		return nil
	}))
	require.Zero(t, report.Refusals+report.TransportErrors, "every submission must succeed at its first attempt")

	node := dev.Nodes[0]
	require.NoError(t, node.Stop(t.Context()))
	expectedHashes := hashFiles(t, node.DataDirectory)
	ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, previousBinary, node.Command[1:]...).CombinedOutput()
	require.EqualError(t, err, "exit status 1", "%s", output)
	require.Contains(t, string(output), "has format version 3, but this release reads up to version 2")
	require.Equal(t, expectedHashes, hashFiles(t, node.DataDirectory), "the previous release must leave the data as it is")
}
