package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A node does not report when its certificate was issued. See journal/bug-acme-status.md.
func TestNewShortLivedCertificateIsHealthy(t *testing.T) {
	diagnoseNewCertificate := func(validity time.Duration) []Finding {
		cluster := newHealthyCluster()
		cluster.Nodes[0].PublicCertificateExpiry = cluster.Time.Add(validity)
		return cluster.diagnoseCertificates()
	}
	require.Empty(t, diagnoseNewCertificate(90*24*time.Hour))
	findings := diagnoseNewCertificate(6 * 24 * time.Hour)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, findings) })
}
