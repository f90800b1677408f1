package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A node with a full disk closes its peer port, so only its own status page and its log give the cause.
func TestStatusNamesFullDiskOfAnotherNode(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	full := cluster.Nodes[0]
	require.NoError(t, full.SetFaults(inject.Faults{Disk: inject.NoSpace}))
	cluster.waitForStatus([]*harness.Node{full}, "a wait for the disk", func(status harness.Status) bool { return strings.Contains(status.Text, "a working disk") })
	output, err := cluster.runOperator(time.Minute, "status")
	require.Error(t, err)
	require.Contains(t, output, full.Name)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, output, "a working disk") })
}
