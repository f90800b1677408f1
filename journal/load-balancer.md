# The HAProxy configuration

**Problem.** A submission is lost if its receipt takes over 2 s. The surviving nodes hold requests across a takeover,
but a load balancer keeps sending a share of them to the failed node. A frozen node accepts connections and says
nothing; a node that is cut off answers 503 after 1.5 s, and the client then waits another second.

**Measurements.** `tilelog-harness failover --tls --partition --rate 200 --count 3 --duration 90s` with HAProxy 2.6.12,
one run per row, on 8 shared cores at a load average of 40 to 115. Lost issuance seconds, worst of 3 faults. All rows use `leastconn`.

| Write check: interval, timeout, failures | Retry after sending | Crash | Freeze | Silent cut | Worst latency |
|---|---|---|---|---|---|
| 2 s, 2 s, 3 | no | 0 | 0.315 | 0.276 | 5.0 s |
| 100 ms, 400 ms, 1 | no | 0 | 0.157 | 0.170 | 4.7 s |
| 100 ms, 400 ms, 1 | 3 attempts of 600 ms | 0 | 0 | 0 | 1.4 s |
| **200 ms, 350 ms, 1** | **3 attempts of 600 ms** | 0.036 | 0 | 0 | 2.6 s |

Fast checks halve the loss, and retries remove the rest, because only they save the requests that the failed node
already has. The last row's loss is 7 refusals in one round, in the run with the highest load average; their cause was
not investigated.

**Timeouts.** HAProxy has no deadline across attempts, so attempts × timeout must stay under 2 s. Two attempts of 950 ms
were rejected without a run: a crash uses up the first at once, and the second is shorter than a slow takeover. The check
must fail before the first retry, or that retry can go to the frozen node.

**Cost.** A submission that takes over 600 ms is sent up to three times, and may be refused although a node would have
answered within 1.5 s. A 503 is not retried, so shedding still reduces load. These retries [prolonged a backlog](tls-failover.md#retries-prolonged-a-backlog),
so they now stop beyond 2,000 pending requests.

**Wrong guesses.**
- Slow checks were expected to lose a third of the traffic for 6 s or more. With `leastconn`, a node that does not answer stops receiving requests by itself.
- An interval of 100 ms looked free. HAProxy also uses it as the check's connect timeout, and with TLS to the nodes a
  handshake of 106 ms marked all three down. The unchecked backup servers kept serving.
