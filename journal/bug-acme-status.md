# `status` misjudged two states of an ACME certificate

**Found by** an independent tester of the clients.

| State | Effect | Test |
|---|---|---|
| Every order for changed settings fails, and the former certificate is valid. | `status` was healthy until 10 days before that expired. Only the ordering node's log showed the failure. | `TestFailedOrderForAnAddedDomainIsReported` |
| A new certificate is valid for less than 10 days. | `status` exited 1, and the alert fired, permanently. | `TestNewShortLivedCertificateIsHealthy` |

**Cause.** A node reported only the certificate's expiry, and whether it waited for one.

**Fix.** Its description also has the certificate's NotBefore, and the error of its last order until it obtains a certificate. Such an error makes the cluster degraded.
`status` and the alert report an expiry within 10 days only in the last quarter of the validity. The first order is due with a third left, so nothing changes for a certificate of 40 days or more.

**Rejected.** Reporting the error as a wait would keep a node with a working certificate from `serving`.

**Limits.** A failed order has no alert of its own. A node that restarts forgets the error until its next order.
