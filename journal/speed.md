# Speed of the write path

All figures are from 8-core AMD EPYC virtual machines with other tenants: three nodes on 4 cores, the client on the other
4, a pre-generated corpus, 12 s runs. Machines differ, so lists of figures are in the same machine order.

## Roofline

| Per receipt | µs | Why |
|---|---|---|
| Verify the leaf | 30 to 47 (RSA-2048), 40 (P-256), 172 (P-384) | [signature verification](signature-verification.md) |
| Sign the receipt | 35 | standard library |
| `net/http` and its system calls | 60 | from the profile |
| SHA-256 of 1.2 KB, 9 times | 12 | key and leaf hash on 3 members, and at submission and sequencing |
| Parse; gzip once; index 3 times | 10; 6; 10 | measured alone |
| 5 KB over TLS between nodes, 6 KB of WAL | about 25 | estimated |
| **Sum** | **about 195, 200 and 330** | |

A batch adds a fixed cost: 6 fsyncs (2 in series), 4 round trips in series, and about 10 calls between nodes.

## Where the time goes

CPU µs per receipt by profile, P-256, after the changes below, on a machine that was slow at the time:

| | Saturation (8,664/s) | 3,000/s |
|---|---|---|
| `net/http` | 69 | 120 |
| Sign; verify | 65; 56 | 62; 70 |
| gRPC | 39 | 140 |
| WAL writes | 39 | 48 |
| Parse and handler | 35 | 71 |
| Sequencer, forwarding and members | 36 | 83 |
| Seal; index | 20; 10 | none sealed; 20 |
| etcd | 12 | 107 |
| Scheduler, stacks, garbage collection, other | 33 | 152 |
| Sum | 414 | 875 |

The wrong guess was that signatures would dominate. They are 29% at saturation and 15% at the real peak rate. At 3,000/s
nearly every step starts on a core that was asleep, and the same parsing costs 50 µs instead of 14.

## Changes, each by itself

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| Per-issuer tables | µs at saturation, P-256, 4 machines | 395, 325, 348, 355 | 343, 302, 302, 340 | yes |
| Batch every 8 ms and forward every 4, not 5 and 2 | µs at 3,000/s | 1,067, 1,009, 935, 1,034 | 957, 863, 755, 916 | yes |
| | p99 ms | 43.9, 28.3, 23.6, 39.7 | 31.3, 22.3, 22.3, 29.4 | |
| 2 ms and 1 ms instead | µs at 3,000/s | as above | 1,153, 1,162, 1,104, 1,152 | no; p99 did not improve consistently |
| Look up every 2 ms, not 1 | µs at 3,000/s | 957, 863, 755, 916 | 975, 952, 821, 821 | no |
| `GOGC=400` | µs at saturation | 343, 302, 302, 340 | 379, 304, 345, 394 | no: slower |
| `GOMAXPROCS=2` | µs at 3,000/s | 1,067, 1,009, 935, 1,034 | 959, 833, 785, 998 | no: it only helps nodes that share cores |
| Profile-guided optimization | µs at saturation, median of 3: RSA, P-256, P-384 | 327, 316, 570 | 338, 315, 533 | no: within the noise except for P-384 |

The index's change is in [its own entry](dedup-store.md).

Beside the peers at 4,000 connections, the medians were 431, 409 and 704 µs against TesseraCT's 855, 889 and 2,580 (RSA-2048,
P-256, P-384). At 1,024 connections, on another machine, ours were 327, 316 and 570.

The goal of a quarter of the peers' CPU is missed, and the roofline above says that this design cannot reach it for RSA-2048 or
P-256: `net/http`, one signature and one verification take 135 µs before anything is replicated.

## The request path at 4,000 connections

One binary ranged from 272 to 316 µs per receipt in consecutive runs, which hides a gain of 5%. **Paired runs** remove most of
that: two clusters run at once on the same 4 cores, with 2,000 connections and 131,072 entries each, so both meet the same
tenants. Differences under about 3% are still noise. These runs count successful responses and do not verify them.

| Change, by itself | µs before | µs after | Kept |
|---|---|---|---|
| [fasthttp for HTTP/1](http-server.md) | 364, 335, 303, 321, 288, 326 | 341, 308, 278, 315, 273, 312 | yes: 6% |
| The batch's goroutine signs its receipts, 32 per wait for a processor | 290, 305, 315, 295, 231, 293 | 288, 287, 303, 262, 218, 282 | yes: 5% |
| The same, with a goroutine for each 32 (`49f6697`) | 318, 290, 339 | 322, 285, 327 | no: 1% |
| A slot's goroutine runs the queued verifications itself | 318, 299 | 327, 289 | no |
| A ballast of 128 MiB, not 32 | 336, 348, 317, 263, 283, 262 | 324, 335, 302, 249, 276, 249 | no: 4%, for 100 MiB of a node's 1 GB |
| Forward every 1 ms, not 4 | 314, 346, 317 | 319, 357, 333 | no |

Signing in series adds about 10 ms to a median of 240 ms at saturation. At 3,000/s a batch has 4 receipts.

One cluster at `49f6697`, 4,000 connections; the shares are from the first run's profile:

| | RSA-2048 | P-256 | P-384 |
|---|---|---|---|
| µs per receipt | 272, 260, 284 | 276, 271, 265 | 350, 386, 433 |
| Median over the roofline, whose inputs are from a slower machine | 1.4 | 1.4 | 1.2 |
| Verify | 15% | 18% | 43% |
| Sign | 16% | 16% | 11% |
| HTTP: system calls; the rest | 8%; 10% | 8%; 10% | 6%; 7% |
| JSON and base64; certificate; index lookup | 2%; 3%; 2% | 2%; 3%; 2% | 1%; 2%; 1% |
| Queues, timers and the rest of the handler | 6% | 7% | 5% |
| Not the request path: replication, sealing, index, runtime | 38% | 34% | 24% |

The goal of about 220 µs stays missed for RSA-2048 and P-256. The two signatures, the system calls and the work outside the
request path already take over 205 µs. The profile ruled out the remaining ideas:

| Idea | Most that it could gain |
|---|---|
| Another JSON or base64 library | 2% |
| Larger initial stacks | Growth was 0.75% with `net/http`, and is less now |
| Fewer copies from body to batch | `memmove` is 1%; each of the three copies produces another encoding |
| Cheaper RFC 6979 | 3.5%, and the standard library has no way to reuse its HMAC state |
| RSA setup per issuer | It is cached already; 95% of a verification is Montgomery multiplication |

## Latency at 3,000/s

The high p99 with ECDSA issuers came from the [first seconds](signature-verification.md#the-first-seconds) of a process. After
them it is 19 to 25 ms in most seconds, of which the two batch intervals are up to 12.

Forwarding every 1 ms seemed free in six alternating runs of mixed issuers: 870 µs against 867, and a p50 of 12 ms against 15. So
`177d9fe` used 1 ms below 2,500/s a node. Four runs of that commit and its parent, at a steadier time, said otherwise, and it was removed:

| | 4 ms | 1 ms |
|---|---|---|
| µs per receipt | 820, 829, 821, 837 | 898, 894, 897, 893 |
| p50, ms | 14, 14, 13, 14 | 12, 13, 12, 13 |
| p99, ms | 25, 33, 25, 26 | 26, 37, 25, 28 |

The goal of 20 ms stays missed by about 5.

## Adaptive group commit against a fixed period

Commit `85b6aec` cuts batches on multiples of 8 ms. Three machines:

| | Adaptive p50 / p99 ms | Fixed p50 / p99 ms |
|---|---|---|
| 46/s | 6.8 / 17.5, 14.0 / 34.6, 6.7 / 15.5 | 10.4 / 16.5, 17.9 / 31.3, 11.3 / 17.2 |
| 3,000/s | 15.2 / 30.0, 37.4 / 108.0, 14.6 / 27.2 | 14.9 / 28.3, 29.4 / 81.7, 14.0 / 28.9 |

CPU was equal within 1% at 3,000/s. Adaptive is 4 ms faster at the median of the daily mean rate, and no better in the
tail; on the overloaded second machine it was worse. It stays for the median.

## Holding requests across a takeover against refusing them

Commit `e16e38a` refuses at once. Three alternating runs of 3 kills and 3 pauses at 3,000/s, through the surviving nodes:

| | Holding | Refusing |
|---|---|---|
| Refusals per failure, worst | 0, 0, 0 | 1,558, 1,497, 1,574 |
| Worst latency, s | 0.87, 0.88, 0.86 | 2.11, 2.09, 2.10 |
| Lost issuance seconds, worst | 0, 0, 0 | 0.023, 0.015, 0.025 |

Holding wins, because `Retry-After: 1` is longer than a takeover. Its cost showed later: see entry 13 of
[the holes](takeover-holes.md).

## A slow node

Quorums hide a slow follower, but a slow sequencer or lock leader still sends heartbeats. Each of them could watch its
own commit latency, but would not know whether it or the other is to blame. Instead a leading node times one fsync and one
round trip, compares with a peer, and gives up both roles after six slow rounds. With fsync +130 ms or a link +50 ms, p99 was
227 to 537 ms until the handover and 27 to 30 ms from 5 s on.

## 30,000 receipts/s on one shard

Nine 8-core machines, whose network is a user-space tunnel with a round trip of 2 to 3 ms.

| Attempt | Result |
|---|---|
| Open loop, clients on all nine nodes, 2 MiB appends | Collapse: the clients' retries saturated their own machines; 6,300/s |
| Closed loop, 3,600 connections to the six nodes outside the write set, 16 s | 33,000/s, p99 193 ms |
| Open loop at 30,000/s to those six, 30 s, 2 MiB appends | all answered, p99 1,674 ms |
| The same with 4 MiB appends (kept) | all answered, p99 616 ms |

No machine was short of CPU. The likely limit is one append in flight per member: transfer, hashing and fsync run in
series. At this rate the third member fell behind and caught up only after the load, because the relayed copy is no
faster than the stream. [commit-throughput.md](commit-throughput.md) continues from here, and
[commit-latency.md](commit-latency.md) has the later attempts at CPU and p99.
