package setup

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config/bundle"
)

// A dry or refused `apply` keeps the copied key, and restores an operator directory that lacks the shard.
func TestImportedFieldIsProtectedAfterARefusedApply(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	snapshot, err := bundle.Directory(".").ReadOperatorSnapshot()
	require.NoError(t, err)
	require.NoError(t, runInitialize(t, "2027h2", "2027h2}\n  - {name: 2028h1, imported: true, private_key_file: other-ca/key.pem"))
	require.NoError(t, snapshot.Restore())
	require.ErrorContains(t, runInitialize(t, "2027h2", "2027h2}\n  - {name: 2028h1"), "must keep `imported: true`")

	// The key also outlasts a run that does not list its shard.
	withoutField, err := os.ReadFile("cluster.yaml")
	require.NoError(t, err)
	require.NoError(t, runInitialize(t))
	require.NoError(t, os.WriteFile("cluster.yaml", withoutField, 0o600))
	options := Options{ClusterFile: "cluster.yaml", Output: io.Discard}
	require.ErrorContains(t, Initialize(options), "must keep `imported: true`")
	require.NoError(t, Initialize(Options{ClusterFile: "cluster.yaml", ConfirmedShards: []string{"2028h1"}, Output: io.Discard}))
	require.NoError(t, Initialize(options))
}
