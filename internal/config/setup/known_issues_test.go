package setup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestValueWithYAMLKeyIndicatorGivesReadableFiles(t *testing.T) {
	for field, edit := range map[string][2]string{
		"zone":          {"name: n1", `name: n1, zone: "? x"`},
		"operator_name": {"version: 1", "version: 1\nmetadata: {operator_name: \"? x\"}"},
	} {
		t.Run(field, func(t *testing.T) {
			enterDirectory(t)
			initErr := runInitialize(t, edit[0], edit[1])
			require.FileExists(t, "nodes/n1/config.yaml", "init returned %v", initErr)
			_, loadErr := config.Load("nodes/n1/config.yaml")
			testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, loadErr, "init returned %v", initErr) })
		})
	}
}
