package setup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-shard-created-twice.md.
func TestEarlierCopyOfOperatorDirectoryPermitsNoSecondCreation(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	_, logs, err := config.LoadOperator("operator")
	require.NoError(t, err)
	require.NoError(t, os.CopyFS("backup", os.DirFS("operator")))
	require.NoError(t, config.MarkKeyUsed("operator", logs[0].ID))
	require.False(t, config.IsKeyUnused("operator", logs[0].ID))
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, config.IsKeyUnused("backup", logs[0].ID)) })
}
