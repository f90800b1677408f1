package remote

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelayReadsOnlyTheSegmentsObjects(t *testing.T) {
	imported := Import{Source: func(_ context.Context, path string) ([]byte, error) {
		t.Errorf("%q was read", path)
		return nil, nil
	}}
	for _, path := range []string{"../secret", "issuer/../../secret", "tile/data/../../secret", "tile/data/256", "tile/0/000", "checkpoint"} {
		require.ErrorContains(t, imported.relayObject(t.Context(), nil, path), "is no data tile or issuer")
	}
}
