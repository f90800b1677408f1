package setup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

// See journal/bug-long-origin.md.
func TestOriginHasAtMost255Bytes(t *testing.T) {
	enterDirectory(t)
	origin := "log.example/" + strings.Repeat("x", 243)
	require.ErrorContains(t, runInitialize(t, "2027h1", "2027h1, origin: x"+origin), "shards[0].origin: the name has 256 bytes")
	require.NoError(t, runInitialize(t, "2027h1", "2027h1, origin: "+origin))

	node, err := config.Load("nodes/n1/config.yaml")
	require.NoError(t, err)
	node.Shards[0].Origin += "x"
	require.Empty(t, node.Validate())
	node.OutsideEvidence = config.OutsideEvidence{Witnesses: []config.Witness{{URL: "https://w.example", VerifierKey: "x" + origin + "+1+2"}}}
	err = node.Validate().Locate("config.yaml", nil)
	require.ErrorContains(t, err, "shards[0].origin: the name has 256 bytes")
	require.ErrorContains(t, err, "verifier_key: the name has 256 bytes")
}
