// Package deploy tests the shipped configuration files and packages with the real
// programs that use them.
package deploy

import (
	"context"
	"flag"
	"log"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

const (
	repositoryRoot = "../.."
	submissionRate = 60
)

// binaries is read-only once the tests run.
var binaries = harness.Binaries{}

func TestMain(m *testing.M) {
	binaries.AddFlags(flag.CommandLine)
	flag.Parse()
	directory, err := os.MkdirTemp("", "tilelog-deploy-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	if err := binaries.Build(context.Background(), directory, harness.Tilelog); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// requireProgram skips the test if name is not in PATH, or fails it if CI is "true".
func requireProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed", name)
	}
	require.NoError(t, err)
	return path
}

// runProgram requires exit status 0 and returns the combined output.
func runProgram(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
	return string(output)
}

func closeAfterTest(t *testing.T, cluster *harness.Cluster) {
	t.Cleanup(func() {
		cluster.Close()
		if t.Failed() {
			t.Log(cluster.FormatLogs(30))
		}
	})
}

func startCluster(t *testing.T, shardCount int) *harness.Cluster {
	t.Helper()
	cluster, err := harness.Start(t.Context(), harness.Options{Directory: t.ArtifactDir(), Binaries: binaries, ShardCount: shardCount})
	require.NoError(t, err)
	closeAfterTest(t, cluster)
	return cluster
}

func findSequencer(t *testing.T, nodes []*harness.Node) *harness.Node {
	t.Helper()
	sequencer, err := harness.FindSequencer(t.Context(), nodes...)
	require.NoError(t, err)
	return sequencer
}
