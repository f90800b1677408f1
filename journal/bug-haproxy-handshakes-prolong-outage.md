# TLS handshakes at HAProxy prolonged an outage

**Found by** [the measurements of outage recovery](outage-recovery.md#result), which blamed the client in part.

**How it showed.** Three nodes with `public_tls` shared 4 cores, HAProxy had 2, and the client 4 of its own. After a pause of 14 s at 3,000/s, service was not normal within 32 s.
HAProxy used both of its cores, and the client two of its four.

**Cause.** Each attempt without an idle connection opens one. HAProxy starts all handshakes at once, they end after the client's timeout of 2 s, and the client opens another.

**Fix.** `maxsslrate 1000`. With `backlog 512`, the excess waits in the kernel or loses its SYN, which costs neither side a key exchange.

| Seconds until normal, one figure per run | Without | 500 | 1,000 |
|---|---|---|---|
| The case above | Over 32, over 32 | | 12 |
| The same without `public_tls` | 9, 8 | | 6 |
| One core each for the nodes and HAProxy, 900/s | 12, 22, 25, over 32 | 14, 12 | 13, 10 |

**Failed attempt.** A lenient check of the backup servers lets HAProxy refuse at once in a stall. It changed little in five pairs of runs, and collapsed in a sixth.

**Cost.** Beyond 1,000 new TLS connections a second, all clients' new connections wait, even if HAProxy has more cores. A burst of 1,000 in a failover is within the limit, by reading.
The table predates [the limit for each address](bug-haproxy-connection-flood.md).

**Test.** `TestHAProxyLimitsTheRateOfHandshakes` checks the limit. The recovery itself needs saturated cores, and has no test.
