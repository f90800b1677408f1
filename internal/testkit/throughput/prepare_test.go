package throughput

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesOfARepeatedHostGetTheirOwnPortsAndDirectories(t *testing.T) {
	machines, err := PlaceNodes([]string{"shared", "single", "shared"}, []string{"a", "b", "c"}, 8400, "/data")
	require.NoError(t, err)
	require.Equal(t, []Machine{
		{Name: "n0", Address: "shared", Zone: "a", AdminAddress: "0.0.0.0", BasePort: 8400, DataDirectory: "/data/n0"},
		{Name: "n1", Address: "single", Zone: "b", AdminAddress: "0.0.0.0", BasePort: 8400, DataDirectory: "/data"},
		{Name: "n2", Address: "shared", Zone: "c", AdminAddress: "0.0.0.0", BasePort: 8404, DataDirectory: "/data/n2"},
	}, machines)

	_, err = PlaceNodes([]string{"first", "second"}, []string{"a"}, 8400, "/data")
	require.ErrorContains(t, err, "--zones has 1 elements")
}
