package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyNodeTradesMemoryForCollections(t *testing.T) {
	require.Equal(t, minGCPercent, computeGCPercent(4<<20, 20<<20))
	require.Equal(t, 400, computeGCPercent(300<<20, 100<<20))
	require.Equal(t, maxGCPercent, computeGCPercent(10<<30, 100<<20))
}
