package setup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestURLWithThePathOfAnotherShardNeedsConfirmation(t *testing.T) {
	enterDirectory(t)
	const hiding = "2027h2, origin: other.example/2027h1"
	require.ErrorContains(t, runInitialize(t, "2027h2", hiding), "has the path /2027h1/ of another shard")
	require.NoError(t, confirmShards("2027h2"))
	require.NoError(t, runInitialize(t, "2027h2", hiding))
}
