package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCriticalZoneIsReportedWithoutDegradation(t *testing.T) {
	c := newHealthyCluster()
	for i, zone := range []string{"a", "a", "c"} {
		c.Nodes[i].Host, c.Nodes[i].Zone = string(c.Nodes[i].Name), zone
	}
	report := c.BuildReport()
	require.Equal(t, Healthy, report.Health)
	require.Len(t, report.Findings, 1)
	require.Equal(t, `The loss of zone "a" would stop the log.`, report.Findings[0].Cause)
}
