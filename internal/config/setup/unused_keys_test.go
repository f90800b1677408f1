package setup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-shard-created-twice.md.
func TestSuppliedKeyThatHasSignedPermitsNoSecondCreation(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	_, originalLogs, err := config.LoadOperator("operator")
	require.NoError(t, err)
	logID, key := originalLogs[0].ID, testutil.Must(os.ReadFile("log-keys/2027h1.key.pem"))
	require.NoError(t, config.MarkKeyUsed("operator", logID))

	enterDirectory(t)
	require.NoError(t, os.WriteFile("used.pem", key, 0o600))
	require.NoError(t, runInitialize(t, "2027h1", "2027h1, imported: false, private_key_file: used.pem"))
	_, logs, err := config.LoadOperator("operator")
	require.NoError(t, err)
	require.Equal(t, logID, logs[0].ID)
	require.False(t, config.IsKeyUnused("operator", logID))
	require.True(t, config.HasKeyMarker("operator", logID))
}

func TestEarlierCopyOfOperatorDirectoryPermitsNoSecondCreation(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	require.NoError(t, runInitialize(t, "version: 1", "version: 1\noperators: [on-call]"))
	_, logs, err := config.LoadOperator("operator")
	require.NoError(t, err)
	logID, path := logs[0].ID, config.FormatUnusedKeyPath(logs[0].ID)
	require.True(t, config.IsKeyUnused("operator", logID))
	require.True(t, config.IsKeyUnused("operators/on-call", logID))
	require.NoError(t, os.CopyFS("backup", os.DirFS("operator")))
	require.NoError(t, os.MkdirAll(filepath.Join("linked", config.UnusedKeysDirectory), 0o700))
	require.NoError(t, os.Link(filepath.Join("operator", path), filepath.Join("linked", path)))

	require.NoError(t, config.MarkKeyUsed("operator", logID))
	for _, directory := range []string{"operator", "backup", "linked"} {
		require.False(t, config.IsKeyUnused(directory, logID), directory)
	}
	// The restored file can get the inode number of the original.
	require.NoError(t, os.WriteFile(filepath.Join("operator", path), testutil.Must(os.ReadFile(filepath.Join("backup", path))), 0o600))
	require.False(t, config.IsKeyUnused("operator", logID))
}
