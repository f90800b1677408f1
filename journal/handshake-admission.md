# Admission of TLS handshakes

[A later design](connections.md) replaces this one.

**Problem.** During a stall, each attempt times out and closes its connection. Afterwards all retries need a handshake at once. The handshakes
shared the processors with commits and with each other, so most finished after their client had given up, and the outage outlasted its cause.

`tilelog-harness stress tls-stall --duration 15s` pauses three nodes. The figure is the number of seconds after the stall until every receipt
arrives within 2 s. The run ends after 15 s.

## Options

1,000 submissions a second on 2 cores, of which other programs took most (load average above 100 on 32 cores). Variants ran at the same time.

| Variant | Seconds |
|---|---|
| No admission | Never, never |
| A quarter of the processors, skipping clients that have disconnected; oldest first | 11 |
| **The same, newest first** | 8, 11 |
| The same, and the slot is held until the network has been polled | 9 |

The limit and the skipping give the gain; they were not measured apart. The order made no difference that these runs can show. We kept newest
first because it cannot serve only clients that are about to time out. The poll was dropped.

A slot is taken once the ClientHello has been parsed, and released at the next write, so a slow client holds none. A waiting handshake is
not refused, since the client would connect again at once.

## Result

3,000 submissions a second, three nodes on 4 cores in all, load average 20 to 35:

| Version | Seconds |
|---|---|
| 7b3c1ef | Never, in three runs |
| With admission | 3, 7, 3 |

The goal of 3 s was missed once, in a run whose client lagged by 0.5 s. The p99 needs 5 to 9 s to return to normal. These runs include other
changes of the same day; a build with most of them and without admission never recovered either.

**Cost.** When the sequencer is killed at 1,500/s, about 430 handshakes follow. The p99 of that second was 324 ms with admission and 311 ms without.

## A short accept queue replaces the handshake queue

With the client on 8 cores of its own and [a generator that no longer collapses](outage-recovery.md), the queue above needed 7 to 9 s. Three nodes shared 4 cores of another machine.
The load was that of `tls-stall`: 3,000/s, attempts of 2 s, and retries for 5 s.

**Profile.** In the first 3 s, handshakes took 42% of the nodes' CPU time, accepting 14%, and submissions 6%. Reading the ClientHello alone took 16%, before any admission.
The kernel held 12,300 abandoned connections, and the clients opened 9,000 more each second. Each accepted connection also cost the client a key generation, which saturated its machine.

**Roofline.** These nodes commit about 9,000/s on open connections, and need only a few hundred of them. The 18,000 pending submissions then clear in 3 s, or in 2 s as the oldest give up.
So nearly every handshake was waste.

| Variant | Last submission without a receipt in 2 s | Last over 500 ms | Peak MiB |
|---|---|---|---|
| The queue above | 8.0, 7.3 | 9.1, 7.7 | 396 |
| Also close abandoned connections before reading them | 4.4, 5.9 | 5.7, 7.2 | 370 |
| That, and a pause after each handshake while the scheduler is busy | 4.4 | 5.6 | 299 |
| Unread connections wait in a stack per client, with that pause | 5.4 | 6.6 | 329 |
| The same without the pause | Never | Never | |
| No queue in the process: skip abandoned connections, and pause up to 5 ms at an accept queue of 128 | 1.3 | 1.6 | 157 |
| The same with 3 ms and 256 | 1.6 | 2.0 | 188 |
| **The same with 2 ms and 512** | 1.7, 1.4 | 1.7, 2.2 | 188 |

**Wrong guess.** Serving the newest first was expected to beat the kernel's order. But any queue in the process must accept every connection, and a dropped SYN costs neither side anything.
The longest queue was chosen because a failover brings a burst of new connections, and a dropped SYN delays its client by 1 s. The kernel drops the SYNs of all clients alike.

Clients that retry for 2 minutes leave 45,000 submissions. Those took 7.5 s, which is their roofline.

**Result.** At 83405f7, the last submission over 500 ms came 1.6, 1.8 and 2.5 s after the stall, with verified receipts. Alternating with those runs, 7b3c1ef still lost 97 to 100% after 15 s.
One more pair was discarded, because an earlier series still held its ports. When the sequencer is killed at 3,000/s, 1,036 handshakes follow; the p99 of that second was 708 ms, and nothing was lost.

**Open: a probable regression.** `stress combined` lost 2.3, 1.6 and 0.4 s of issuance at 83405f7, and nothing in one run at f1036ee, all at load averages of 11 to 76.
The likely cause is that a flood of readers' connections now delays or drops a CA's new connections too. Other changes lie between the two commits, so that is not established.
Dropping the SYNs of only the busiest addresses would protect a CA, but the scenario's clients all share one address.

## Pacing delays a CA behind a flood of connections

`stress combined --rate 300` ran once per variant on each of three otherwise idle 8-core machines. It requires that no issuance is lost, and **now fails**.

| Variant | Lost issuance, s |
|---|---|
| f1036ee, with the former queue of handshakes | 0, 0, 0 |
| 5588f77, with pacing and an accept queue of 512 | 0.054, 0.016, 0.068 |
| The same with a queue of 4,096 | 0.004, 0, 0 |
| A queue of 512, and pauses only within 2 s of a shed submission (four runs on two machines) | 0 and 0.020. In two runs a node exited, once certainly at the memory cap. |

So the probable cause is that a CA's new connections share the short queue with the flood, and their SYNs are dropped. The longer queue was not measured in a stall, for which the short one was chosen.
The last variant also lengthened the recovery in `stress tls-stall` at 1,500/s on 2 cores, from 2 s in two runs to 3 and 5 s. Neither was kept.
The exits suggest that the ordinary run is close to the cap. A next attempt could count new connections per address, and give the flooding address to the [SYN filter](connection-throttle.md).
