package bundle

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestKeyWithoutOriginalStaysUnlessRetired(t *testing.T) {
	directory, plan := Directory(t.TempDir()), buildPlan(t, "a")
	require.NoError(t, directory.Generate(plan))
	installed, err := Summarize(directory.join("nodes/n1"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(directory.PrivateKeyFile("a")))

	shards := plan.Shards
	plan.Shards = shards[1:]
	require.NoError(t, directory.Generate(plan))
	require.FileExists(t, directory.join("nodes/n1/log-keys/a.key.pem"))

	plan.RetiredShards = shards[:1]
	require.NoError(t, directory.Generate(plan))
	next, err := Summarize(directory.join("nodes/n1"))
	require.NoError(t, err)
	require.Contains(t, installed.ListDeletions(next), "log-keys/a.key.pem")
}

// generateWithCredentials returns the restart digest of node n1.
func generateWithCredentials(t *testing.T, directory Directory, fileName, content string) config.RestartDigest {
	t.Helper()
	plan := buildPlan(t, "a")
	plan.SourceDirectory = string(directory)
	plan.Nodes[0].OutsideEvidence.Mirror = config.Mirror{Bucket: "bucket", CredentialsFile: fileName}
	require.NoError(t, os.WriteFile(directory.join(fileName), []byte(content), 0o600))
	require.NoError(t, directory.Generate(plan))
	require.FileExists(t, directory.join("nodes/n1/files", fileName))
	digest, err := config.ComputeRestartDigest(directory.ConfigFile("n1"))
	require.NoError(t, err)
	return digest
}

func TestRenamedFileLeavesTheBundle(t *testing.T) {
	directory := Directory(t.TempDir())
	generateWithCredentials(t, directory, "old-credentials", "first")
	require.NoError(t, os.Remove(directory.join("old-credentials")))
	generateWithCredentials(t, directory, "new-credentials", "first")
	require.NoFileExists(t, directory.join("nodes/n1/files/old-credentials"))
}

func TestMirrorCredentialsNeedNoRestart(t *testing.T) {
	directory := Directory(t.TempDir())
	expected := generateWithCredentials(t, directory, "credentials", "first")
	require.Equal(t, expected, generateWithCredentials(t, directory, "credentials", "second"))
}
