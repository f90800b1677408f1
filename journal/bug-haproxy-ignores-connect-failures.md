# Connect timeouts did not start HAProxy's shedding

**Found by** an independent review of [the fix for refused bursts](bug-haproxy-refuses-burst.md).

**How it showed.** With lowered limits, HAProxy 2.6.12 forwarded 16 of 40 simultaneous submissions after a node's 503 or a response timeout. After a connect timeout, it forwarded all 40.

**Cause.** `has_failed` read only `http_fail_rate`, which does not count a failed connection.

**Fix.** A flow has also failed if less than half of its requests that have ended got a receipt. A burst of first attempts has none that has ended, so it still passes.

**Test.** `TestHAProxyShedsLoadAfterConnectTimeout` was an expected failure.
