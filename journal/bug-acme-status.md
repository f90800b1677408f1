# Open: `status` misjudges two states of an ACME certificate

**Found by** an independent tester of the clients.

| State | Effect | Expected failure |
|---|---|---|
| Every order for changed settings fails, and the former certificate is valid. | `status` is healthy until 10 days before that expires. Only the ordering node's log shows the failure. | `TestFailedOrderForAnAddedDomainIsReported` |
| A new certificate is valid for less than 10 days. | `status` exits 1, and the alert fires, permanently. | `TestNewShortLivedCertificateIsHealthy` |

**Cause.** A node reports only the certificate's expiry, and whether it waits for one.

**A fix needs** the last order's error and the certificate's NotBefore in a node's description. It was not attempted. Reporting the error as a wait would keep a node with a working certificate from `serving`.
