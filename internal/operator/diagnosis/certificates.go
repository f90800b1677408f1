package diagnosis

import (
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// A certificate with less remaining validity is reported. deploy/alerts.yml has the same values.
const (
	minClusterCertificateLifetime = 30 * 24 * time.Hour
	minPublicCertificateLifetime  = 10 * 24 * time.Hour
)

// validity is a certificate's validity period. start is zero if it does not matter or is unknown.
type validity struct{ start, expiry time.Time }

// isRenewalLate is false before the last quarter of the period, because a short-lived certificate is renewed with a third left.
func (v validity) isRenewalLate(now time.Time, minLifetime time.Duration) bool {
	return v.expiry.After(now) && v.expiry.Sub(now) <= min(minLifetime, v.expiry.Sub(v.start)/4)
}

func (c Cluster) diagnoseCertificates() []Finding {
	return slices.Concat(
		c.diagnoseExpiry("public TLS", minPublicCertificateLifetime, "Clients and load balancers", func(node Node) validity {
			return validity{node.PublicCertificateStart, node.PublicCertificateExpiry}
		}),
		c.diagnoseOrders(),
		c.diagnoseExpiry("cluster", minClusterCertificateLifetime, "Other nodes", func(node Node) validity { return validity{expiry: node.CertificateExpiry} }))
}

// diagnoseExpiry reports an outage if the certificate of every node that has one has expired.
func (c Cluster) diagnoseExpiry(kind string, minLifetime time.Duration, verifiers string, getValidity func(Node) validity) []Finding {
	selectCertificates := func(matches func(validity) bool) ([]topology.NodeName, []string) {
		return c.collectLines(func(node Node) []string {
			if period := getValidity(node); matches(period) {
				return []string{"has the expiry time " + period.expiry.UTC().Format(time.RFC3339)}
			}
			return nil
		})
	}
	health := Outage
	if slices.ContainsFunc(c.Nodes, func(node Node) bool { return getValidity(node).expiry.After(c.Time) }) {
		health = Degraded
	}
	const nextStep = `Follow "Rotate certificates" in the runbook.`
	expired, expiredDetails := selectCertificates(func(period validity) bool { return !period.expiry.IsZero() && !period.expiry.After(c.Time) })
	expiring, expiringDetails := selectCertificates(func(period validity) bool { return period.isRenewalLate(c.Time, minLifetime) })
	return slices.Concat(reportIf(len(expired) > 0, Finding{
		Health: health, Cause: fmt.Sprintf("The %s certificate of %s has expired.", kind, formatNames("node", expired)), Details: expiredDetails,
		Effect: verifiers + " refuse to connect to such a node.", NextStep: nextStep,
	}), reportIf(len(expiring) > 0, Finding{
		Health: Degraded, Details: expiringDetails,
		Cause:  fmt.Sprintf("The %s certificate of %s expires within %.0f days.", kind, formatNames("node", expiring), minLifetime.Hours()/24),
		Effect: verifiers + " will then refuse to connect to such a node.", NextStep: nextStep,
	}))
}

func (c Cluster) diagnoseOrders() []Finding {
	names, details := c.collectLines(func(node Node) []string {
		if node.ACMEOrderError == "" {
			return nil
		}
		return []string{"got the error: " + node.ACMEOrderError}
	})
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, Cause: fmt.Sprintf("The last ACME order of %s has failed.", formatNames("node", names)), Details: details,
		Effect:   "The former certificate stays in use, and lacks any domain that was added since.",
		NextStep: "Check that port 443 of each domain reaches the nodes without TLS termination. The nodes repeat the order.",
	})
}
