package setup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestValueWithYAMLKeyIndicatorGivesReadableFiles(t *testing.T) {
	for field, edit := range map[string][2]string{
		"zone":          {"name: n1", `name: n1, zone: "? x"`},
		"operator_name": {"version: 1", "version: 1\nmetadata: {operator_name: \"? x\"}"},
	} {
		t.Run(field, func(t *testing.T) {
			enterDirectory(t)
			require.NoError(t, runInitialize(t, edit[0], edit[1]))
			node, err := config.Load("nodes/n1/config.yaml")
			require.NoError(t, err)
			require.Contains(t, []string{node.Zone, node.Metadata.OperatorName}, "? x")
			_, _, err = config.LoadOperator("operator")
			require.NoError(t, err)
		})
	}
}
