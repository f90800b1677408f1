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

## Not kept

- **A second retry** would also save the requests that were in flight on a crashed node, about 0.07 s. A request to stalled nodes would then get its 503 after 2.7 s, when its client has gone.
- **One attempt of 1.9 s** loses everything that goes to a frozen node: by calculation 0.15 s for one node, and 0.3 s for a site.
- **`roundrobin`** does not favor a node that refuses quickly. It also keeps sending to a frozen one, and the fast refusals were the window's fault.
- **A looser check** was the first idea. Any timeout that survives the handshake queue leaves a frozen node in rotation beyond the first retry.
