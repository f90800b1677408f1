package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

func TestStatusNamesAWrongClock(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	require.NoError(t, cluster.Nodes[1].SetFaults(inject.Faults{ClockOffset: -5 * 365 * 24 * time.Hour}))
	cluster.waitUntil(func() error {
		if output, err := cluster.runOperator(time.Minute, "status"); err == nil || !strings.Contains(output, "Node n2 has a wrong clock.") {
			return fmt.Errorf("status does not name the clock of n2: %s", output)
		}
		return nil
	})
}
