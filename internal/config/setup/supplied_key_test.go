package setup

import (
	"os"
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
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, config.IsKeyUnused("operator", logID)) })
}
