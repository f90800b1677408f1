package lock_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSwapReplacesOnlyAnExpectedRecord(t *testing.T) {
	client := locktest.Start(t)
	storedRecords, expectedRecords := []string{"first", "second", "foreign", ""}, []string{"next", "next", "foreign", ""}
	var swaps []lock.Swap
	for index, stored := range storedRecords {
		id := ct.LogID{byte(index)}
		if stored != "" {
			testutil.Must(client.SwapRecords(t.Context(), []lock.Swap{{ID: id, Expected: [][]byte{nil}, Next: []byte(stored)}}))
		}
		swaps = append(swaps, lock.Swap{ID: id, Expected: [][]byte{[]byte("first"), []byte("second")}, Next: []byte("next")})
	}
	records := testutil.Must(client.SwapRecords(t.Context(), swaps))
	for index, expected := range expectedRecords {
		require.Equal(t, expected, string(records[index]))
		require.Equal(t, expected, string(testutil.Must(client.Get(t.Context(), swaps[index].ID))))
	}
}
