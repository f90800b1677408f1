package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/drill"
)

func TestDrills(t *testing.T) {
	installServers(t)
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		for _, kind := range drill.Kinds {
			t.Run(fmt.Sprintf("%s on %d nodes", kind, nodeCount), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, drill.Run(t.Context(), drill.Options{
					Cluster: harness.Options{Directory: t.ArtifactDir(), Binaries: binaries, NodeCount: nodeCount},
					Kind:    kind, SegmentCount: 2, Rate: backgroundRate, LoadDuration: 2 * time.Second, Output: t.Output(),
				}))
			})
		}
	}
}
