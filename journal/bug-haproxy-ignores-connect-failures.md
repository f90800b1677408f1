# Open: connect timeouts do not start HAProxy's shedding

**Found by** an independent review of [the fix for refused bursts](bug-haproxy-refuses-burst.md).

**How it showed.** With lowered limits, HAProxy 2.6.12 forwards 16 of 40 simultaneous submissions after a node's 503 or a response timeout. After a connect timeout, it forwards all 40.

**Cause.** `has_failed` reads `http_fail_rate`, which does not count a failed connection.

**Effect.** By reading: after every node was unreachable, shedding starts only with the first refusal or response timeout after they return.
The limit of 3,000 pending submissions still applies. The recovery time was not measured.

**Fix.** None was attempted.

**Test.** `TestHAProxyShedsLoadAfterConnectTimeout` is an expected failure.
