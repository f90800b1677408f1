# HAProxy refused half of a burst to an idle cluster

**Found by** an independent tester of connectors: about 500 of 1,000 simultaneous precertificates got 503, in five of five bursts. No release had this rule.

**Cause.** [The rule for retries](outage-recovery.md#haproxy) compared requests with past receipts, of which an idle flow has none.

**Fix.** The rule needs a failure of that flow in the last 10 s. Removing it was rejected, because it ends the long recovery after an outage. That recovery was not measured again.

**Elsewhere.** The limit of 3,000 pending submissions needs no failure. It bounds the nodes' memory, and stays.

**Test.** `TestHAProxyLimitsPendingSubmissions/in_a_burst_after_a_pause` failed before. The former case "in an outage" had no failure, and so had required the bug. It now begins with one refusal.
`TestHAProxyShedsLoadAfterResponseTimeout` shows that a response timeout is such a failure. [So is a connect timeout](bug-haproxy-ignores-connect-failures.md).
