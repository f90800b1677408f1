# The balancer in a failover at the peak

**Problem.** In the [first run through HAProxy](worst-day-at-full-size.md) at 24,000/s, a takeover took 0.58 s, and cost 1.7 issuance seconds. Earlier runs at 6,000/s had lost 0.05 s.
The balancers' request logs and the nodes' logs showed four faults, none of which needs a slow takeover.

| Fault | Evidence | Change |
|---|---|---|
| **Every health check failed.** While requests are held, clients open thousands of connections. A check's TLS handshake waited behind theirs, and exceeded its 200 ms. | Within one second, a balancer marked all five nodes down, four with `Layer6 timeout`. It then used the unchecked servers, which had no open connections, and included the dead node: 1,068 failures on one balancer. The six balancers marked a node down 232 times in 130 s. | A node answers `GET /health` on its TLS port without TLS. That check fails if its certificate has expired. |
| **Nodes closed the balancers' HTTP/2 connections.** The limit of 8,192 streams had not grown with the budget of 16,384 requests, and a full pool evicts a connection with all its streams. | Four nodes logged `connection_limit`, and clients saw 9,251 closed connections. | 18,432 streams, so that the handler's 503 comes first. A connection may have 1,024 instead of 250, so a takeover needs no new one. |
| **HAProxy went on refusing for 3 s after the takeover.** It allowed a flow 500 ms of pending requests, which is barely above a synchronous commit, so its limit grew slowly. | One balancer refused 13,595 requests itself. | It allows 1 s. |
| **A crashed node has the fewest connections,** so until its check it takes the first attempt of every request. The one retry then times out during the takeover. | By reasoning: up to 200 ms of requests. | `observe layer4` removes it after ten failed connections. |

The changes were measured together, and with [that of the window](outages-and-the-window.md), because a run needs twelve machines.

The plain check passes a node whose certificate has the wrong name or issuer. All nodes get the same files, and `observe layer4` then removes such a node again and again.

## Shedding began too early

The second run on machines still lost 0.8 to 1.2 s in a failover. A bucket with a latency of 180 ms reproduced that on one machine at 4,500/s. HAProxy's log then showed 4,137 refusals between 1.3 and 1.6 s after the fault,
against 1,128 timeouts. Those requests would have succeeded. The rule shed a flow once half of its last 2 s had no receipt, which a synchronous takeover exceeds. It now looks at 4 s.

| Share lost of the submissions of the second second, one run each | Pause | Site | Crash |
|---|---|---|---|
| 2 s | 20% | Not recorded | 3% (with the long attempt below) |
| 4 s | 0% | 2% | 11%, without any shedding |

The cost is in long outages: a stall of 5 s lost 6.04 s with 1,865 closed connections before, and 6.26 s with 2,537 after, in one run each at 3,000/s. The write gaps differed from run to run, between 1.2 and 1.8 s, and matter more than this rule.

## Not kept

- **A second retry** would also save the requests that were in flight on a crashed node, about 0.07 s. A request to stalled nodes would then get its 503 after 2.7 s, when its client has gone.
- **One attempt of 1.9 s** avoids the duplicates of a retry, and `tcp-ut` still finds a silent host. It loses everything that goes to a frozen process. With the slow bucket, a crash, a lost site and a pause cost 0.27, 0.22 and 0.86 s, against 0.27, 0.48 and 0.77 s with two attempts, which is within the noise of the gaps.
- **`roundrobin`** does not favor a node that refuses quickly. It also keeps sending to a frozen one, and the fast refusals were the window's fault.
- **A looser check** was the first idea. Any timeout that survives the handshake queue leaves a frozen node in rotation beyond the first retry.
