package setup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredDirectoryRefusesHarmfulChanges(t *testing.T) {
	for fields, expectedError := range map[string]string{
		"freeze_at: 2020-07-08": "is in the past",
		"not_after_start: 2027-07-01, not_after_limit: 2028-02-01": "was 2028-01-01T00:00:00Z",
	} {
		t.Run(fields, func(t *testing.T) {
			enterDirectory(t)
			require.NoError(t, runInitialize(t))
			deletePaths(t, "nodes operator")
			require.ErrorContains(t, runInitialize(t, "2027h2", "2027h2, "+fields), expectedError)
			require.NoError(t, confirmShards("2027h2"))
		})
	}
}
