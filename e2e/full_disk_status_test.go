package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

// A node with a full disk closes its peer port, so the cause reaches the others through the lock.
func TestStatusNamesFullDiskOfAnotherNode(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	full := cluster.Nodes[0]
	require.NoError(t, full.SetFaults(inject.Faults{Disk: inject.NoSpace}))
	cluster.waitForStatus([]*harness.Node{full}, "a wait for the disk", func(status harness.Status) bool { return strings.Contains(status.Text, "a working disk") })
	cluster.waitForAdminText("/overview.json", "last reported that it waits for a working disk", cluster.Exclude(full)...)
	output, err := cluster.runOperator(time.Minute, "status")
	require.Error(t, err)
	require.Regexp(t, `node `+full.Name+` does not answer at \S+ and last reported that it waits for a working disk`, strings.Join(strings.Fields(output), " "))

	require.NoError(t, full.SetFaults(inject.Faults{}))
	// The output of the wait also has the problems that preceded the recovery.
	_, err = cluster.runOperator(2*time.Minute, "status", "--wait", "1m")
	require.NoError(t, err)
	output, err = cluster.runOperator(time.Minute, "status", "--json")
	require.NoError(t, err)
	require.NotContains(t, output, "a working disk")
}
