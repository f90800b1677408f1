# Weights for public traffic

## Problem

Every node got an equal share of the requests, and the sequencer and the members also work for every entry, so they filled first. Twenty machines carried 30,000/s,
and 45,000/s once no client used those three. Operators should not have to assign roles for that, since the roles move with each failover.

## The rule

A node's weight is the idle percentage of its processors, smoothed over 4 s. On the sequencer, a member or the lock's leader, the idle share is raised to the power 1.5.

The first plan was to subtract the non-public work from the processors. Go has no CPU time per goroutine, and a cost per entry would be a constant for one machine type.
It would also miss the kernel's time and the time that a host withholds, which were a quarter to a third of those machines. The idle share needs none of this: if each weight equals
its node's idle share, the only fixed point has weights in proportion to what the other work leaves. The idle share is the lower of the machine's, over the affinity mask,
and of the process's own against its processor count, which covers a container's limit.

| Exponent on the commit path | Result in the model of `TestWeightsSettleWithoutFillingANode` |
|---|---|
| 1 | Not run. By the fixed point, all nodes fill at once, and the sequencer is always the busiest. |
| 2 | With 20 nodes, a sequencer that is 80% busy gets 5% more. With three nodes at 83%, the weights are 1 to 4, and rounding fills the sequencer for single seconds. |
| **1.5** | That sequencer gets 8 to 10% more, and an ordinary node 68%. No node of 3, 5 or 20 has under 5% idle after 15 s, although equal shares would overload each sequencer. |

The weight is a feedback signal, whose gain is a node's public load divided by its idle share. So the smoothing must be several times the balancer's delay,
and a balancer must add none. When every node is saturated, all weights are 1, and the shares are equal until some node has idle time again.

A node samples only when it is asked, at most every 400 ms, so a cluster without a balancer pays nothing. A health check never waits for another's sample.

## Measurement

Three nodes had one core each, and the client shared those cores. The load was 5,000/s for 30 s with 4 monitors, once each way, on a contended host. The receipts were not verified.

| Client | Share of the sequencer | p99 | Weights in the last 10 s |
|---|---|---|---|
| Follows the weights | 30% | 92 ms | 13 to 19 |
| Ignores them | 33% | 250 ms | 14 to 24 |

Idle, all three weights were 98. The run shows that the weights settle without oscillating. At this rate the sequencer's own work is small, and the difference in p99 may be the host's.

## HAProxy

HAProxy 2.6 cannot take a weight from a health check's header without Lua. Its agent check can, but speaks a line protocol without TLS.

| Option | Verdict |
|---|---|
| A new port | Every firewall and configuration would change. |
| The admin port | It listens on loopback, and is unauthenticated. |
| A Lua task | Another file to install, and not every build has Lua. |
| **The public port recognizes the agent's request by its first bytes, below TLS** | One `default-server` line per backend. |

An older node answers the agent with 400, which HAProxy ignores, so that node keeps the weight 100. The agent is answered for any peer: the header is public too,
and a balancer that is missing from `trusted_proxies` would otherwise be counted as a source of malformed requests.

`leastconn` stays, because it also avoids a frozen node before its check fails. It divides requests in progress by the weights, so they matter little while there are fewer such requests than nodes.
`balance random` would follow them at any load, but would keep sending to a frozen node. It was not measured.

## A slow start

On [the worst day](worst-day-on-machines.md), two nodes returned idle beside three survivors with weights near 16, and so got three quarters of 24,000/s at once.
No client had a connection to them, so they refused 8,000 to 17,000 submissions a second while the survivors used about one core each. A weight now rises by at most 3 a second after
a start and after lateness.
