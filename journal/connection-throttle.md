# Throttling the connections of retrying clients

[A later design](connections.md) replaces this one.

**Problem.** With [the admission window](flow-control.md), a node did no work for requests that it could not finish, yet retries still stopped it.
A refusal costs about a tenth of a receipt's CPU time, and all of its inbound bytes. Clients that retry for a minute multiply their attempts without limit,
so five nodes on links of 50 Mbit/s fell from a capacity of 970 receipts/s to 101. I had concluded that no rule in the node could prevent that, because
the body arrives before the node sees it. That was wrong: an HTTP/1.1 client sends a body only on an idle or a new connection, and the node controls both.

**Decision.** At saturation, a node closes each refused connection of an address that it refuses often, and has the kernel drop most of that address's SYN packets.
The address keeps about as many connections as the window and its queue hold, so its open loop becomes a closed one. A dropped attempt costs 74 bytes instead of about 3,500, and no system call.

Saturation means that a fresh precertificate is refused while entries commit. Before that, the node needs to see every request in order to choose by priority.
A stall does not count, because P4 promises refusals during an outage; [one exception](#an-outage-on-slow-links) was needed.

The throttle [now starts only in a storm](bug-overload-drops-connections.md), and exempts trusted HTTP proxies.

Unless stated, each figure below is from one run on an 8-core virtual machine, with the nodes in network namespaces and 8 shards. The machines' speed varied by two times between runs.

## How to drop a SYN

| Option | Outcome |
|---|---|
| Pause accepting (the former design) | The kernel completes thousands of handshakes anyway, and their bodies cross the link. It also delays every other client. |
| A short listen backlog | Measured earlier, without gain. It is not per address either. |
| Stop listening, so that attempts fail at once | Not built. It suits a CA better than a timeout, but one flooder would exclude everyone. |
| A longer `Retry-After` | Not built. First attempts ignore it, and the log's policy fixes it at 1. |
| `SO_ATTACH_FILTER` on the listener | Linux 7.3 refuses it to an unprivileged process on a TCP socket. |
| **A `SO_REUSEPORT` program that steers a share to a listener with `IP_MINTTL` 255** | It needs no privilege, and the second listener exists only while an address is throttled. Go's default of Multipath TCP had to be turned off. |

## Each part by itself

Receipts/s. "Links" is five nodes at 50 Mbit/s, 3,000/s offered and retries for 60 s. "Cores" is five nodes on 2 cores and 6,000/s. "Loops" is three nodes, each on one core with three busy loops, and 3,500/s.

| Variant | Links | Cores | Loops |
|---|---|---|---|
| Closed loop over 500 connections | 970, before the changes | 1,227 | 719 |
| The new window, no throttle | 198 | 172 | 206 |
| The throttle, with a share that grows 1.26 times per 50 ms | 1,131 | 999 | 776 |
| The same with 1.12 (1.15 was kept) | 1,162 | 1,796 | 1,283 |
| A queue's overload mode lasts 0.5 s, not 2 s | 856, and 224 in the worst second | 955 | 1,064 |
| A target of 200 ms, not 375 | 1,271 | 1,125 | 1,143 |
| A least window of 3, not 8 | 1,135 | 1,040 | 1,315 |
| Without the request gate | 1,177 | 1,162 | 1,029 |

The last three are within the noise. A share that doubled every 50 ms oscillated: new connections cause refusals only after they have filled the queue, so the share was back at 1 before any feedback.
At 7,000/s on 2 cores it gave 252/s, against 577 at 1.26, and 1,015 when accepted connections also counted as waste.

The queue's overload mode, which shortens the queue after a refusal, gains by itself. In two pairs at 5,000/s on 2 cores, it gave 2,272 and 1,892/s against 1,462 and 1,563.
On slow links it gave 1,340 and 1,269 against 1,221 and 1,162.

## Proxies and HTTP/2

An HTTP/2 peer needs no new connection for a retry, and closing its connection would end all its streams. Its refusals are therefore delayed for 1.5 s, which with
the dropped SYNs bounds its rate. A trusted proxy may waste 12.5 times as much as a client, because its health checks need new connections too.
HAProxy without any shedding of its own stood in for both, in front of three nodes.

| Receipts/s without, and with the throttle | Links of 50 Mbit/s | Three busy loops per core |
|---|---|---|
| Trusted, HTTP/1.1 | 707, falling to 4; 1,855 | 73; 936 |
| Untrusted, HTTP/2 | 1,490; 2,048 | 0; 434 |
| Trusted, HTTP/2, with the throttle | 1,856 | 278 |

An earlier series, with five nodes and longer retries, suggested the opposite: with the throttle, the rate decayed to between 72 and 385/s by the twelfth second. That HAProxy had 20,000 descriptors and no `abortonclose`,
so abandoned requests that waited for a connection probably filled it. A proxy therefore needs a short connect timeout, or its own shedding, as the shipped configuration has.

## An outage on slow links

Three nodes on links of 50 Mbit/s served 1,500/s. After two of them were paused for 12 s, the log never recovered: the retries filled the links, so no commit
succeeded, so the state counted as an outage, and nothing was throttled.

| Option | Outcome |
|---|---|
| Throttle in every outage | Not built. A CA would get timeouts instead of the promised refusals. |
| Detect queueing from the peers' smoothed round trips | Not built. Delayed acknowledgements look the same, and shallow buffers show none. |
| **A request body that arrives late while no shard commits starts the throttle, and the outage's refusals maintain it** | In six runs with different constraints, the rate was back above 500/s between 2 and 5 s after the pause. |

The condition covers all shards, or one halted shard would cost a CA its connections to the others.

## What remains on slow links

On five machines at 50 Mbit/s, the sequencer retransmitted 36 to 44% of the bytes on its two busiest connections. They use BBR and packets of 60,000 bytes, so a congestion window is a few packets.
With CUBIC, three runs gave 937 to 1,080/s, against 555 and 865 with BBR on a slightly earlier build, and single shards still had gaps of up to 3.8 s. The node leaves the choice to the host.
The roofline is the sequencer's link: four copies of an entry, estimated at 0.9 KB after compression, allow about 1,700/s, of which a closed loop reaches 55 to 60%. The first release reaches 1,331/s in a closed loop, because it spreads the shards over the nodes.

## The window

A trace of the window showed two faults.

- It earned extra credits in proportion to its least latency, which was meant for distant sites. A new node's first commits under a flood took 284 ms, so each earned 29 credits, and the window grew to 5,264 when 350 were right.
  The extra credits now follow the kernel's least round trip to the peers, which load does not raise and which is known before the first request.
- With a target of 750 ms, bursts on slow links pushed up to a fifth of the admitted entries past their deadline of 1.5 s. The target is now 375 ms plus four round trips.
  The queue in front of the window waits correspondingly longer, so that both still hold a failover of about 1 s.

## The gate is gone

The gate let 8 requests pass per poll of the network. With the throttle it gained nothing above, and its order of arrival defeated the priorities.

| `stress overload`, two runs | Precertificates served | Their p99, ms | Transport errors |
|---|---|---|---|
| With the gate | 82%, 78% | 5,129, 5,028 | 21,149, 19,141 |
| **Without** | 100%, 100% | 535, 421 | 0, 0 |

It had helped beside a flood of duplicates, by accident: it slowed the flood. A priority orders the work on one node, but a duplicate that is served there takes a core from another node's commit.
Duplicates now wait 16 times the excess latency of new entries. Those of the last 3 s are exempt, because a CA's retry after a failover is a duplicate too; that exemption was reasoned, not measured.

| `stress mixed`, 12 s, two machines | Precertificate p99, ms | Thousand duplicates served per second |
|---|---|---|
| The gate | 2,305, 737 | 8.6, 9.3 |
| The gate, which connections bypass after a new entry | 783, 815 | 8.9, 8.8 |
| Neither | 2,705, 3,955 | 16.8, 13.5 |
| The gate and the delay | 722, 568 | 5.0, 6.1 |
| **The delay** | 535, 591 | 7.0, 5.8 |

The first second, in which the client opens over 4,000 connections, sets those percentiles. The median second's p99 was 242 and 225 ms.
In a profile with the gate, system calls took 24% of the sequencer's node, the signatures of receipts 14%, most of them for duplicates, and reads 7%.
The three nodes and the client saturate the 8 cores, so each of a commit's wakeups waits in the kernel's run queue.

## Wrong turns

- The first version counted every refused `add-pre-chain` as saturation, including duplicates. A flood of duplicates then throttled the fresh precertificates from the same address, and their p99 rose to 3.7 s.
- The delay of duplicates first applied to all of them, for up to 750 ms. That exceeds HAProxy's timeout of 600 ms, so after a lasting rise in latency, old duplicates got no answer at all.
  The independent check found that. The 2% of old duplicates also set the reference workload's p99 near its capacity. Each new entry now exempts one duplicate, and the limit is 400 ms.
- Several runs measured the load generator. It signed leaves during the run, closed its idle connections after each failed attempt, and exhausted its ephemeral ports.

## Result

The independent check's case of the delayed duplicates was not repeated after its fix.
After that fix, five machines at 12,000/s still had a p99 of 514 to 1,191 ms over the whole run, with one client machine and a sudden start. So the delay was not the only limit there.
