# One command for the worst day's events

## Problem

The goals for failures at the peak are stated for five nodes in three sites, with TLS, monitors and clients like Boulder.
Four commands (`failover`, `slow-node`, `stall`, `stress`) each measured a part, with their own definitions of recovery,
without distance, and with clients that retried sooner than a CA. None could lose a packet, and disk faults needed a special
binary. Runs on separate machines had no per-event report at all.

## Design

`worst-day` only builds a cluster and injects faults. Its clients are ordinary `throughput run` processes, and its report is
`throughput report --event`, so one machine and many give the same figures from the same code. A client keeps a latency sketch
for each second and first endpoint, so nodes can be excluded afterwards. Client 0's file took 6.5 KB a second with five nodes.

Deleted: `slow-node`, `stall`, `failover`'s partitions, HAProxy, TLS and CSV series, and the percentile code behind them.

### The network

| Option | Verdict |
|---|---|
| The TCP proxies of `faults` | Not built. They end each connection, so there is no slow start, no handshake round trip and no real retransmission. Loss would have been a model of TCP, and clients' links could not fail. |
| netem | The test kernel has none. |
| A namespace per host, nftables, and one TUN device that holds packets between sites | Chosen. Traffic within a site and to clients stays in the kernel. With segmentation offload, 6,000/s needs about 8,000 packets/s. |

The delay took 60 µs of CPU time per packet at first (10.6 s for 177,000). Half of it was the Go runtime's monitor thread, which polls
every 20 µs while threads are in system calls, as in [idle-cost.md](idle-cost.md). With the nodes' timer slack of 1 ms it is 38 to 47 µs, or 0.3 cores at 6,000/s,
including the receiver's TCP processing. In runs at that rate, 0 to 1.1% of the packets were over 5 ms late. 24,000/s was not measured.

The hosts' programs first ran at niceness 10, so that the delay would be punctual. A compiler on the same cores then starved the
whole cluster. It is now 3.

### Disks and processors

A seccomp filter is installed on one thread, which starts the node and ends. So any release's fsyncs can be delayed, etcd's too.
The disk of 100 operations/s is a model without slow reads. A quarter of the CPU time is SIGSTOP for 30 ms of every 40, which unlike
competing processes also works when nodes share cores.

### The clients

Read from Boulder's publisher, certificate-transparency-go 1.5.0 and net/http, and now modeled:

- One backoff per instance, which delays retries only. Each receipt halves it, so it reaches 128 s only if an instance gets no receipt at all.
- An abandoned request starts no backoff. A reset does, where the old client tried the next node at once.
- A request that finds no idle connection takes the first that becomes idle. Its handshake continues without it, for up to 10 s.
- No TLS resumption, and idle connections last 90 s.

A submission is abandoned 2 s after its scheduled time. Counted from its actual start, a client that had fallen behind
sent stale submissions for 9 s, and prolonged the overload that it measured.

**Not solved:** in the event `overload`, five cores of clients fell behind five cores of nodes (send lag p99 1.6 and 3.6 s). In a profile, dials took 31% of
the clients' CPU time and handshakes 27%, half of that for key shares. crypto/tls cannot reuse a key share, and a cheaper key exchange would
also spare the server. So clients need more cores than the nodes in a storm, and the report says when one fell behind.

## First results

One run each with `--short` (faults of at most 11 s), on a machine that other work shared; steal was not recorded. All receipts were verified. "Before" is
the new write path without the changes to flow control, and "21b0242" has the first of them. Neither is the full size.

At 6,000/s with one core per node and 10 monitors. Without a fault, the p50 is 112 to 122 ms. The first three rows of "Before" had the older wait for connections.

| Event | Before | 21b0242 |
|---|---|---|
| `none` | p99 149 ms, then 171 | **Missed**: p99 178 ms, then 318; cause unknown |
| `pause` | 0 s lost, gap 0.65 s | 0 s lost, gap 0.70 s |
| `site` | 0 s lost, gap 0.70 s | not run |
| `stall` | **Missed**: 5.6 s lost, still timeouts 6 s later | 4.9 s lost, normal after 5 s |
| `overload` | **Missed**: 82% of 13,700/s; no 503, 132,000 timeouts, 4,500 connection errors | **Missed**: 51% of 13,100/s; 7,700 503s, 180,000 timeouts, 82,000 new connections; not normal 6 s later |
| `cross-posts` | p99 161 to 277 ms | not run |
| `monitors` (250) | **Missed**: p99 143 to 389 ms | p99 146 to 261 ms |
| `downloads` (10) | p99 155 to 240 ms | not run |
| `crowd` (3,000/s, 8 cores) | No refusal or takeover, p99 438 to 680 ms | not run |

In both overloads precertificates lost as much as the rest. The excess apparently waits for connections, where no priority applies; but the clients fell behind too.

On two cores shared with the clients, at 1,000/s before and 600/s with 21b0242. At 1,000/s the cold start often lasted into the baseline, so that column only indicates.

| Event | Before | 21b0242 |
|---|---|---|
| `crash`, `cut`, `cut-outbound` | Gaps of 0.54, 0.68, 0.80 s | 0.52, 0.64, 0.69 s |
| `cut-inbound`, `cut-lock` | **Missed**: 1.16, 1.05 s; the sequencer also led the lock | 0.74, 0.91 s |
| `return-late`, `return-old`, `return-empty` | The last two serve after 3 and 2 s | They count after 2, 1 and 2 s |
| `disk-sequencer` | **Missed**: p50 about 290 ms throughout | Handover; normal after 3 s |
| `loss15-sequencer` | **Missed**: p50 294 ms throughout | Handover; normal after 7 s |
| `cpu-sequencer` | No valid baseline | Handover; normal after 10 s |
| `loss5-sequencer`, `disk-member` | | Normal throughout |
| `loss15-member` | **Missed**: p99 359 ms | **Missed**: p99 447 ms. The member shares the sequencer's site, and is probably awaited. |
| `two-slow-members` | **Missed**: no change | **Missed** within 11 s: one of two replaced; normal after 3 s |
| `all-fsync`, `all-cpu` | No refusal or takeover | The same |

## Open

One run of `all-fsync` was reported to hang after its result, with its nodes still listed. Six repetitions did not. The search found that the
supervisor of fsyncs spun once its node had exited, at a higher priority than the nodes that were still exiting. That is fixed, but not shown to be the cause.

## The methods of the faults

Each node, client and HAProxy has its own network namespace. Clients have no delay to any node.

| Fault | Method |
|---|---|
| Distance | The harness holds the IP packets between sites, and prints how many it delivered late. TCP's handshakes and congestion control are real. |
| Packet loss, partitions | nftables drops packets, and TCP retransmits them. A slow machine loses those that it sends, to clients too. With segmentation offload, one packet has up to 64 KiB. |
| Disk of 100 operations/s | A model: the node's fsyncs wait in one queue, each for 3 operations and one more per 256 KiB written. Reads keep their speed. |
| A quarter of the CPU time | The process is stopped for 30 ms of every 40. |

Each event prints one line with these figures. Distrust a run that was slow before its event.

| Figure | Meaning |
|---|---|
| lost | Lost issuance seconds during and after the fault. Like latency and errors, it omits the submissions that started at the nodes in brackets. With `--haproxy` it omits none. |
| gap | The longest [write gap](../docs/testing.md#report) |
| p50/p99, served | Before, during and after the fault. A submission without a receipt has an infinite latency. |
| normal after | Seconds from the fault's start, and from its end, until every second's p99 is at most twice that before the fault |
| counts after | Seconds from the fault's end until its nodes count in majorities, or are `serving` if a release lacks `tilelog_shard_member_recovered` |
