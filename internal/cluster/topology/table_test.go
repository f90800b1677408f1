package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesInOneDomainCountOnce(t *testing.T) {
	nodes := []Node{{Host: "a", Zone: "x"}, {Host: "b", Zone: "x"}, {Host: "a", Zone: "x"}, {Host: "c"}, {Host: "d"}}
	require.Equal(t, 4, CountHosts(nodes))
	require.Zero(t, CountHosts(nil))
}
