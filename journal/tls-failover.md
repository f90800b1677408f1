# Failover behind HAProxy with TLS

[A later design](connections.md) changes part of this.

**Problem.** At `55ec18f` and 3,000/s, `failover --tls --partition` stopped all writes, and without `--partition` one freeze lost 1.48 issuance
seconds. There were three causes: the harness's proxies, the length of a takeover, and HAProxy's retries.

Unless stated, the client, HAProxy 2.6.12 and three nodes share a few cores of a 32-core AMD EPYC machine, and the variants run at the same time
on rotating sets of cores with one disk. Five or six cores make the losses frequent enough to compare. A run has three faults of each kind in 45 s, and
**T** means that it had not ended after 62 s.

## The proxies shared the client's process

The proxies between the nodes shared Go's scheduler, its garbage collector and 20,000 file descriptors with the load generator. Delayed peer traffic held more
requests, and each of those opened a connection. In one collapse the process ran out of descriptors. A profile near its end had 65% of the samples in
`runtime.adjustsudogs`, which the collector calls when it shrinks the stacks of blocked goroutines.

`f78b87c` moves the proxies into a child process. With the same server binary, alternately:

| Runs that ended in time | 8 cores | 6 cores | 4 cores |
|---|---|---|---|
| Proxies in the client's process | 4 of 6 | 1 of 6 | 0 of 3 |
| **In their own process** | 6 of 6 | 6 of 6 | 0 of 3 |

The host was contended in the first two repetitions of the first row, and in the first of the second.

## The reconnection burst

One freeze on a separate 8-core machine, with the takeover of 0.7 s. The client had 1,200 connections from the previous round.

| Seconds after the freeze | Pending requests | Client connections | Cores: client | HAProxy | Nodes | Idle |
|---|---|---|---|---|---|---|
| 0 | 47 | 1,199 | 1.2 | 0.8 | 3.7 | 2.8 |
| 0.4 | 1,155 | 1,199 | 1.0 | 0.6 | 2.6 | 3.4 |
| 0.7 | 1,902 | 1,946 | 3.2 | 2.8 | 1.6 | 0.1 |
| 1.0 | 2,805 | 2,842 | 2.7 | 2.3 | 2.9 | 0 |
| 1.3 | 3,007 | 3,044 | 2.2 | 2.2 | 2.9 | 0.1 |
| 1.8 | 86 | 3,120 | 1.3 | 1.0 | 4.0 | 1.7 |

Receipts resumed after 1.3 s. In the next round, which needed no handshake, they resumed after 0.85 s.

**Roofline.** An HTTP/1.1 client needs rate × gap connections: 2,100 for 0.7 s, or 1,500 for 0.5 s. The server's cryptography is two X25519 operations
and one P-256 signature, 57 µs by `openssl speed`, or 0.17 cores at 3,000/s. HAProxy with OpenSSL 3.0 took 2.8 cores, 16 times as much. The machine was up
to twice as fast when `openssl speed` ran, so the distance is between 8 and 16. It lies in OpenSSL, HAProxy and the kernel, and no setting closes it:

| 4,500 connections at 3,000/s, one request each | HAProxy's CPU µs per connection |
|---|---|
| Default | 964, 909, 949 |
| `no-tls-tickets`, `tune.ssl.cachesize 0` | 838, 818, 916 |
| `no-tls-tickets prefer-client-ciphers` | 796, 813, 900 |
| `nbthread 2` | 640, 642, 678 |
| TLS 1.2 | 3329, 3791, 3620 |

Go's client took another 1,000 µs.

## Attempts at a smaller loss

With the takeover of 0.7 s, on 5 cores. One more repetition failed for every variant, while the host withheld 9 cores.

| HAProxy | Lost issuance seconds of each run |
|---|---|
| Unchanged | 0, 0.17, 0.47, T, 0 |
| `no-tls-tickets prefer-client-ciphers` | 0, 0, 0.47, 0.05, 0 |
| `nbthread 2` | 0.90, 0.08, T, 2.93, 0 |
| `maxsslrate 1500` | 0.13, 0.20, 0.23, 0, 0 |
| No retry beyond 1,500 pending requests | 0.18, 0.05, 0.10, 0.36, 0.01 |
| A queue: `maxconn 256` per node | 0.58, 0, 0, 0, 0 |

Then `753e500` and its successors shortened the takeover after a silent failure to about 0.5 s. That needs fewer handshakes, and ends before HAProxy's first retry.

| Server | HAProxy | Slowest submission in each run's silent failures, s |
|---|---|---|
| `f78b87c` | Unchanged | T, 1.95, 1.56, 1.86, 1.55, 1.60 |
| **`cc28872`** | **Unchanged** | 2.28, 0.99, 1.44, 0.95, 1.37, 1.00 |
| | `no-tls-tickets prefer-client-ciphers` | 1.48, 0.82, 1.07, 1.07, 1.59, 1.34 |
| | `maxconn 256` | 1.24, 1.19, 0.93, 1.27, 1.13, 0.91 |
| | Attempts of 650 ms | T, 1.73, 0.79, 1.28, 1.61, 1.71 |
| | Attempts of 950 ms | 2.13, 1.15, 1.05, 1.00, 1.13, 1.07 |

None of these settings was kept. The queue raised the slowest submission of a crash from about 0.5 to 1.3 s. It would also limit throughput, and hide an overload
from the nodes, which shed by priority. Three attempts of 950 ms exceed the 2 s within which a request must be answered.

## Retries prolonged a backlog

The remaining timeouts suggested a fault in the shipped configuration, and it was one. Once latency exceeds 600 ms, HAProxy sends each request three
times on new connections, which keeps the latency there. To reproduce it, run `failover --tls --lock-leader=false --count 1 --duration 36s` on 6 cores,
and after 10 s stop all nodes for 3 s with SIGSTOP.

| Lost issuance seconds | At `0a5d328` | At `804c862`, on a contended host |
|---|---|---|
| Unchanged | 10.0, 24.4, 7.7, 11.6, 6.6 | 23.2, 24.2, 29.3, 28.8 |
| `maxconn 1000` per node, `timeout queue 100ms` | 15.6, 11.5, 6.7, 10.5, 6.8 | |
| **One attempt of 1.8 s beyond 2,000 pending requests** | 3.3, 3.5, 2.7, 3.0, 3.5 | 21.8, 3.3, 5.2, 6.1 |
| That, also when every check fails | 4.0, 3.4, 3.2, 2.9, 3.3 | |
| That with `maxconn 1000` | 3.8, 4.3, 3.0, 2.6, 3.2 | |

`0a5d328` had a [circuit breaker](stall-recovery.md) that `804c862` removed. A loss over 20 means that the backlog lasted for most or all of the remaining run.
With spare CPU the limit changes little: on a fast 8-core machine, with 2 cores reserved for the nodes, the loss was 2.8, 3.0 and 2.9 without it, and 2.8, 2.5 and 2.3 with it.

**Cost.** A request beyond the limit is not retried if its node fails. A frozen node stays in rotation for 550 ms, so the limit must exceed
0.55 s of traffic. That is probably why 1,500 lost something in every run above. Rates over 3,600/s need more than 2,000.

**Open.** The limit does not ensure recovery when CPU is scarce, as the 21.8 shows. With all three nodes on 2 slower cores, twelve runs at `0a5d328` all failed, six with a limit of 2,500 and six
without one. Seven timed out. In five the harness could not inject the next pause, probably for lack of file descriptors; the errors and logs were not kept.
HAProxy on its own machine, and a client that keeps only 100 idle connections as Boulder does, were not measured.

## Full runs

`failover --tls --partition --count 20` on 8 cores. No run lost any issuance. Cells give the median and worst write gap in seconds.

| Commit | Crash | Freeze | Silent partition | Slowest submission, s |
|---|---|---|---|---|
| `2e115da` | 0.28 / 0.43 | 0.50 / 0.67 | 0.52 / 0.69 | 0.77 |
| `633e45b` | 0.30 / 0.46 | 0.53 / 0.73 | 0.51 / 0.72 | 1.86 |
| `804c862`, on a contended host | 0.30 / 0.38 | 0.52 / 0.65 | 0.56 / 0.92 | 1.36 |

At `633e45b` the circuit breaker refused 1,272 attempts. Four more runs of that commit, one of them with outside evidence and one without HAProxy, shared a
machine and all failed. Its wall clock moved 5.4 s ahead of its monotonic clock, and a minute later all four clusters stopped at the same instant for 7 to 10 s,
so the machine was probably suspended. They lost 18 to 22 issuance seconds where the total was kept.
