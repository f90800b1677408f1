# HAProxy turned a stall into an outage

**Problem.** With TLS to the nodes, a pause of all nodes for 2 s stopped the log until the load ended. Under HTTP/1.1 each pending request needs its own
connection, and each timeout discards one. The nodes resumed into thousands of handshakes, which timed out and were repeated.

**Measurements.** `tilelog-harness stall`, with the client, HAProxy 2.6.12 and three nodes on 4 cores of a machine at a load average of 10 to 100. Each figure is
one run: the seconds from the stall's end to the last failed request. **C** is a collapse that lasted until the client gave up, 20 s later.

| Submissions to the nodes | `timeout connect` | 2 s at 450/s | 2 s at 900/s | 2 s at 1,500/s | 8 s at 450/s |
|---|---|---|---|---|---|
| HTTP/1.1 | 200 ms | C | C | | |
| HTTP/1.1 | 1 s | C | C | | |
| HTTP/1.1 | 5 s | 2.3 | C | | |
| `alpn h2` | 600 ms | 0.6 | | | C |
| `alpn h2` | 1 s | 0.4 | 1.2 | 4.0 | |
| `alpn h2` | 5 s | | | | C |
| `alpn h2 proto h2`, with failing checks | 600 ms | 0.6, 0.7 | 0.9 | 1.7 | 11.4, 11.1 |
| The same | 1 s | 0.5 | 1.0 | 1.4 | |
| The same | 5 s | | | | 9.6 |
| **`alpn h2 proto h2`, checks over HTTP/1.1**, on the later commit path | **600 ms** | 2.9, 2.1, 0.3 | | | 2.0 |

In the last row, the last request over 500 ms ended after 3.1, 3.2, 1.0 and 2.2 s. So the collapse is gone, but the goal of 2 s was met in one of those four runs, on cores that other programs used too.
[Later runs](resource-bounds-check.md) on cores of their own met it after a stall of 2 s, but not always after a longer one.

With `alpn` alone, HAProxy does not know the protocol until a handshake ends, which is probably why a long stall still collapsed. The connect timeout equals one attempt,
so a silent node costs a new connection no more than an open one. Failover was not compared between the two configurations, nor was the nodes' CPU time under HTTP/2.
Reads stay on HTTP/1.1, so that a slow reader shares no connection with another.

**Wrong guesses.**
- A longer connect timeout was expected to suffice. It only moved the rate at which the log collapses.
- The health checks were assumed to work under `proto h2`. They all failed, also with `check-alpn` and `check-proto`, and the unchecked backup servers hid it. The new request log
  showed it, and the test now requires that a checked server answers.
