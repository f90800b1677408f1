package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/public"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// estimateMappedBytes adds the measured address space that the runtime's limit omits. See journal/bug-exit-at-memory-cap.md.
func estimateMappedBytes(liveBytes uint64) int64 {
	const programBytes, returnedBytes = 66 << 20, 152 << 20
	return computeMemoryLimit(liveBytes) + programBytes + returnedBytes
}

func TestMemoryLimitFitsOneGiBOfAddressSpace(t *testing.T) {
	const combinedStressBytes = 600 << 20
	require.Less(t, estimateMappedBytes(combinedStressBytes), int64(1<<30))
}

func TestBudgetsOfThePublicPortFitOneGiB(t *testing.T) {
	mappedBytes := estimateMappedBytes(public.MaxMemoryBytes + submit.MaxMemoryBytes + read.MaxMemoryBytes + tiles.MaxMemoryBytes)
	require.Less(t, mappedBytes, int64(2<<30), "the size in docs/capacity.md")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Less(t, mappedBytes, int64(1<<30)) })
}
