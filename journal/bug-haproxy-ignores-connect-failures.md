# Connect timeouts did not start HAProxy's shedding

**Found by** an independent review of [the fix for refused bursts](bug-haproxy-refuses-burst.md).

**How it showed.** With lowered limits, HAProxy 2.6.12 forwarded 16 of 40 simultaneous submissions after a node's 503 or a response timeout. After a connect timeout, it forwarded all 40.

**Cause.** `has_failed` read only `http_fail_rate`, which does not count a failed connection.

**Fix.** A flow has also failed if its requests that ended without a 4xx exceed twice its receipts by more than 16. A burst of first attempts has none that has ended, so it still passes.

**Failed attempt.** The first rule had no margin, and counted a 4xx. An independent tester showed that it refused half of a burst after one rejected chain, or when another thread tracked a request between two reads.

**Tests.** `TestHAProxyShedsLoadAfterConnectTimeout` was an expected failure. It now has 17 timeouts instead of one. `TestHAProxyForwardsABurstAfterRejectedChains` covers the failed attempt.
