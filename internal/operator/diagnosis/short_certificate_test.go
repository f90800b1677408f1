package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bug-acme-status.md.
func TestNewShortLivedCertificateIsHealthy(t *testing.T) {
	const day = 24 * time.Hour
	diagnoseCertificate := func(total, remaining time.Duration) []Finding {
		cluster := newHealthyCluster()
		cluster.Nodes[0].PublicCertificateStart, cluster.Nodes[0].PublicCertificateExpiry = cluster.Time.Add(remaining-total), cluster.Time.Add(remaining)
		return cluster.diagnoseCertificates()
	}
	require.Empty(t, diagnoseCertificate(90*day, 11*day))
	require.Len(t, diagnoseCertificate(90*day, 9*day), 1)
	require.Empty(t, diagnoseCertificate(6*day, 6*day))
	require.Empty(t, diagnoseCertificate(6*day, 2*day), "the first order is due")
	require.Len(t, diagnoseCertificate(6*day, day), 1)
}
