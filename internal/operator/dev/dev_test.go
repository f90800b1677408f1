package dev

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/node"
	"navarretrust.example/tilelog/internal/operator/admin"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// While a file with this suffix exists beside a node's configuration, its writes fail.
const diskFullSuffix = ".disk-full"

// TestMain lets the test binary stand in for "tilelog serve --config FILE".
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "serve" {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, err := os.Stat(os.Args[3] + diskFullSuffix); err == nil && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	err := node.Serve(ctx, node.Options{ConfigFile: os.Args[3], FS: pebblefs.Adapt(fs)})
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

const waitTimeout = time.Minute

func waitForStatus(t *testing.T, member ManifestNode, description string, condition func(admin.Status) bool) (status admin.Status) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, description, func() bool {
		var err error
		status, err = admin.FetchStatus(t.Context(), member.AdminURL)
		return err == nil && condition(status)
	})
	return status
}

func isHealthy(status admin.Status) bool { return status.Problems() == nil }

// reservePorts returns the first of portCount ports below the ephemeral range. It
// excludes concurrent test runs by listening on the port before them.
func reservePorts(t *testing.T, portCount int) int {
	t.Helper()
	const blockSize = 20
	for port := 8800; port < 8980 && portCount < blockSize; port += blockSize {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { listener.Close() })
			return port + 1
		}
	}
	t.Fatalf("no block of %d ports is free", portCount)
	return 0
}

func newOptions(t *testing.T, nodeCount int) Options {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	settings := Settings{NodeCount: nodeCount, ShardCount: 2, BasePort: reservePorts(t, nodeCount*portsPerNode)}
	return Options{Settings: settings, Directory: t.TempDir(), Executable: executable, Output: t.Output()}
}

func startCluster(t *testing.T, options Options) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, options); err != nil {
			t.Error(err)
		}
	})
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		paths, _ := filepath.Glob(filepath.Join(options.Directory, "logs", "*"))
		for _, path := range paths {
			if content, _ := os.ReadFile(path); t.Failed() || strings.Contains(string(content), "DATA RACE") {
				t.Errorf("%s:\n%s", path, content)
			}
		}
	})
	t.Cleanup(stop)
	return stop
}

// waitForManifest skips a cluster.json whose first node has previousPID.
func waitForManifest(t *testing.T, options Options, previousPID int) (manifest Manifest) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, "cluster.json is written", func() bool {
		content, _ := os.ReadFile(filepath.Join(options.Directory, "cluster.json"))
		return json.Unmarshal(content, &manifest) == nil && manifest.Nodes[0].PID != previousPID
	})
	return manifest
}

func TestNodeRecoversFromFullDiskAndFromEmptyDirectory(t *testing.T) {
	options := newOptions(t, 3)
	startCluster(t, options)
	nodes := waitForManifest(t, options, 0).Nodes
	observer, target := nodes[0], nodes[2]
	before := waitForStatus(t, target, "the cluster is healthy", isHealthy)

	faultFile := target.Command[3] + diskFullSuffix
	require.NoError(t, os.WriteFile(faultFile, nil, 0o600))
	waitForStatus(t, target, "n3 waits for its disk", func(status admin.Status) bool {
		return strings.Contains(fmt.Sprint(status.Waiting), "a working disk: no space left")
	})
	if status, err := admin.FetchStatus(t.Context(), observer.AdminURL); err != nil || status.Nodes[2].State == topology.StateReady {
		t.Fatalf("n1 shows n3 as ready from its previous boot, or fails: %v", err)
	}
	require.NoError(t, os.Remove(faultFile))
	if after := waitForStatus(t, target, "n3 recovers", isHealthy); after.PID != before.PID || after.BootID == before.BootID {
		t.Fatalf("PID %d and boot ID %s became %d and %s, expected only a new boot ID", before.PID, before.BootID, after.PID, after.BootID)
	}

	require.NoError(t, syscall.Kill(target.PID, syscall.SIGKILL))
	testutil.WaitUntil(t, waitTimeout, "n3 has exited", func() bool { return syscall.Kill(target.PID, 0) != nil })
	require.NoError(t, os.RemoveAll(target.DataDirectory))
	command := exec.CommandContext(t.Context(), target.Command[0], target.Command[1:]...)
	require.NoError(t, command.Start())
	waitForStatus(t, observer, "n3 rejoins", isHealthy)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestResumeNeverCreatesShards(t *testing.T) {
	options := newOptions(t, 1)
	var manifest Manifest
	var pid int
	var epoch uint64
	for range 2 {
		stop := startCluster(t, options)
		manifest = waitForManifest(t, options, pid)
		status := waitForStatus(t, manifest.Nodes[0], "the cluster is healthy", isHealthy)
		if status.Shards[0].Epoch <= epoch {
			t.Fatalf("epoch is %d after %d, expected the same log in a later epoch", status.Shards[0].Epoch, epoch)
		}
		pid, epoch = status.PID, status.Shards[0].Epoch
		stop()
		options.Settings = Settings{}
	}

	conflicting := options
	conflicting.NodeCount = 3
	if err := Run(t.Context(), conflicting); err == nil || !strings.Contains(err.Error(), "--nodes is 3") {
		t.Errorf("another node count gave error %v", err)
	}

	require.NoError(t, os.RemoveAll(manifest.Nodes[0].DataDirectory))
	startCluster(t, options)
	isNotCreated := func(status admin.Status) bool {
		return strings.Contains(status.Shards[0].Error, writeset.ErrNotCreated.Error())
	}
	waitForStatus(t, manifest.Nodes[0], "the shard is reported as not created", isNotCreated)
	time.Sleep(time.Second)
	if status, err := admin.FetchStatus(t.Context(), manifest.Nodes[0].AdminURL); err != nil || !isNotCreated(status) {
		t.Errorf("the wiped log was created again: %+v, %v", status, err)
	}
}

func TestStartupErrorsNameTheCause(t *testing.T) {
	options := newOptions(t, 1)
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", options.BasePort))
	require.NoError(t, err)
	defer listener.Close()
	for expected, settings := range map[string]Settings{
		`"2027h3" is not a half-year`: {FirstShard: "2027h3"},
		"from port 65530":             {BasePort: 65530},
		"missing.pem":                 {RootsFile: "missing.pem"},
		"listen.public":               options.Settings,
	} {
		err := Run(t.Context(), Options{Settings: settings, Directory: t.TempDir(), Executable: options.Executable, Output: io.Discard})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v gave error %v, expected %q", settings, err, expected)
		}
	}
}

func TestHalfYearShards(t *testing.T) {
	shards, err := HalfYearShards("2027h2", 2)
	require.NoError(t, err)
	boundary := time.Date(2028, 1, 1, 0, 0, 0, 0, time.UTC)
	if shards[0].Name != "2027h2" || shards[1].Name != "2028h1" || !shards[0].NotAfterLimit.Equal(boundary) || !shards[1].NotAfterStart.Equal(boundary) {
		t.Errorf("unexpected shards %+v", shards)
	}
}
