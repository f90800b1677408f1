# The request path as a pipeline of batches

## Problem

A receipt cost f6fdc95 about 400 µs over three nodes, against a limit of 80, and no metric explained where a slow receipt had waited. In a profile, re-encoding each
precertificate took 20%, verification 17%, signing 7%, allocation 12% (counted in the others too), and the rest of the HTTP goroutine 22%. A request waited up to four times, each time in its
own goroutine, and its progress was a set of flags.

## Method

**Paired runs:** two three-node clusters run at once on the same cores, with 1,000 connections each and the default key mix, so both meet the same neighbours. The machine (AMD EPYC, Zen 5)
had a load average of 35 to 45 on 32 cores. Differences under 3% are noise. The receipts of paired runs were counted, not verified.

## Each change by itself

| Change | µs per receipt without | With | Gain | Kept |
|---|---|---|---|---|
| Canonical precertificates are not re-encoded | 341, 349, 295 | 234, 245, 198 | 31% | Yes |
| The pipeline, with single verifications and signatures | 221, 215, 204 | 220, 220, 210 | **None** | Yes, see below |
| [Batch signing](batch-signing.md) | 180, 201, 189 | 168, 185, 182 | 6% | Yes |
| AVX-512, against the [ADX assembly](vector-verification.md) and plain SHA-256 | 203, 224, 219 | 173, 191, 195 | 14% | Yes |
| The heap grows by one second's allocations between collections (in 99045dc) | 168, 178, 179 | 167, 173, 178 | 1%, for a quarter more memory | No |
| `GOGC=400` | 229, 202 | 226, 194 | 2%, for twice the memory | No |
| Transparent huge pages for the heap | 193, 185 | 180, 176 | 6% | No, see below |
| No timers, no deadlines, no response fields, and two reads instead of three (a bound, not a usable build) | 196, 177, 188 | 185, 162, 177 | 7% | No |

**The wrong guess was that fewer wakeups would save CPU time.** With a local index the old path already blocked only once or twice, and forwarded and signed in batches. The pipeline stays because it gives the
verifier and the signer batches that span shards, takes the phases' times in one place, and replaces the flags by five steps.

Keeping ordinary header buffers between requests saved 11 of 111 allocations, and reading a member's settings without copying its state removed 0.9% of the profile. Neither was timed alone.

**Huge pages** need either the system's setting `always`, or `madvise` on the heap. The runtime offers no way to do that, so the experiment allocated 1 GiB at the start, advised it, and freed it. With the usual
`defrag=madvise`, each fault may then compact memory synchronously, on the path of a heartbeat. The manual recommends the system's setting instead.

## Design

A request's goroutine parses its chain, looks up its key, and takes a credit of the shard's window. It then puts a job in one fair queue, and waits once. One goroutine takes up to 64 jobs through verification,
the call to the sequencer and signing. It starts when 64 wait, or one forwarding interval after the previous batch, so a lone request on an idle node starts at once.

| Option | Why not |
|---|---|
| Parse in the batch too | The priority depends on the parsed certificate, and a backlog must be ordered and shed before it is worked on. |
| Look up in the batch | A duplicate would need a credit, and so would be refused while the sequencer is absent. |
| A pool of workers that wake for each job | Go runs a woken goroutine next on the same processor, so batches would have one job. |
| Pace both the batches and the link | With several shards, the two intervals lock in their worst phase. The link no longer paces submissions. |
| Reuse the buffers of chains and entries | They are 7 of 18 KB per receipt, and under 2% of the time. A batch can outlive its request, so a mistake would sign another request's entry. |
| A third HTTP server, only for submissions | It could save about 9%, by the profile. It would repeat the timeouts, limits and framing rules of the other two. |

Twelve phases divide the time from the header to the receipt. Each boundary is read once, so they add up exactly. Twelve Prometheus histograms would have cost 48 atomic writes per receipt, so one collector records them under a lock.
Time in the kernel's queue before the header is read is in no phase; the harness shows it as the difference from the clients' latency.

## Other encodings

Only an imported log can hold a precertificate in another encoding, but no head says that a shard was imported, and adding that would not cover existing shards. Instead, a check without allocations recognizes
the TBSCertificates that both re-encoders preserve, which are all that conforming CAs issue. A seeded test and a fuzz target compare it with the re-encoders (4 million inputs, no difference). It also spares rejected chains, `fsck` and imports.

`TestReceiptAllocationsAreBounded` would have caught the regression, whose 482 allocations are three times its limit.

## Result

Alternating runs on the idle machine, with 4 cores per node and verified receipts, at 877010b. The host withheld up to 6% in the runs of f6fdc95, and up to 3% in the others.

| | f6fdc95 | Now | Ratio of the medians | Goal |
|---|---|---|---|---|
| µs per receipt, default issuers | 411, 418, 416 | 163, 158, 164 | 0.39 | A third: **missed** |
| P-384 issuers | 451, 433, 432 | 160, 142, 177 | 0.37 | A quarter: **missed** |
| Default issuers, without AVX-512 | The same | 195, 179, 173 | 0.43 | Half: met |
| P-384 issuers, without AVX-512 | The same | 208, 203, 190 | 0.47 | Half: met |
| Bytes written per entry and member, generated entries | 3,248, 3,283, 3,257 | 1,942, 1,888, 1,924 | 0.59 | Half: **missed** |
| The same with real entries, not verified | 2,567, 2,566, 2,569 | 1,155, 1,145, 1,158 | 0.45 | Half: met |
| Thousand entries/s of the commit path, saturated, not verified | 105, 104, 99 | 291, 264, 262 | 2.5 | 200: met, but the third run ended with 13 unsealed segments |
| Cores of the reference workload | 3.48, 3.22, 3.42 | 2.91, 2.75, 3.46 | 0.85 | Half: **missed** |
| Its p99, ms | 28.3, 27.7, 28.3 | 27.2, 26.6, 30.0 | 0.96 | No higher: met in two runs |
| Five nodes: thousand receipts/s, and p99 in ms | 25: 70; 30: 2,399 | 45: 52; 45: 50 | | |

On a machine that has no AVX-512, an earlier commit (7816e24) took 245, 239 and 211 µs against 478, 451 and 435, which **just misses** half. Its reference workload had a ratio of 0.74.

With P-384 issuers, f6fdc95 costs this processor only 4% more than with the default ones, and verification is now a twentieth of a receipt, so a quarter would need the same cuts as below, and more.
A generated entry compresses to about 750 bytes, which the WAL and the segment each hold once; the hashes, keys and the index add the rest.
In the reference workload, a profile gave the request path 32%. Rounds, the lock, the scheduler and stack growth took over half, and only longer rounds, which raise the p99, would reduce them.

## Where the CPU time goes

Three saturated nodes on 3 cores each of the busy machine, 176 µs per receipt; f6fdc95 took 432 in the preceding run. Shares are from `perf record`, kernel included.

| | % | µs | Limit, µs |
|---|---|---|---|
| HTTP: system calls, with the client's side of loopback | 11 | 20 | 18 for all of HTTP |
| HTTP: fasthttp and the adapter | 11 | 19 | |
| JSON, certificate, entry, index lookup | 11 | 19 | 42 with the last three rows |
| Admission, timers, the job, the response | 10 | 17 | 0 |
| Signing, with its verification | 15 | 26 | 10 |
| Verification | 5 | 8 | 9 |
| Forwarding, sequencer, members, WAL, lock | 14 | 25 | |
| Sealing and the index | 11 | 19 | |
| Scheduler, collector, other | 12 | 22 | |

## What stands in the way of a third

The profile is flat: no function has more than 3.4%. The request's goroutine takes 43%, and its steps are about three times slower than in a loop, which suggests cache misses; the machine has no performance counters.
With 1,500 requests in flight, a connection's stack, buffers and timers are probably cold each time that it wakes. A third needs 15% less. Huge pages, no timers and a third server are bounded at 6, 7 and 9%, which overlap, and each gives up a timeout, risks a stall or repeats logic.
Signing cannot go below 19 µs while its secret arithmetic stays in libraries. The next real step would be an event loop that owns many connections, which Go's TLS does not permit.

## Other traffic

Three nodes on one core each, a closed loop of 768 connections, one unverified run each. The ratios of f6fdc95 are from its measured limits, on another machine.

| Traffic | µs per receipt | Against plain | f6fdc95 |
|---|---|---|---|
| Plain | 174 | | |
| TLS | 199 | 1.1 | 1.0 |
| 64 shards | 353 | 2.0 | 1.3 |
| Leaves of 15 KB | 561 | 3.2 | 2.9 |
| 90% duplicates | 129 | 0.7 | |
| Half of the requests invalid | 471; 367 after the fix | 2.7; 2.1 | |

The worst gap that is not bytes was an invalid request, which cost more than a receipt. A third of that was the re-encoding, which is gone. Much of the rest confirms the rejection with the library's verifier.
With 64 shards, each round signs and swaps for every shard, and batches are too short for the batch signer. The load generator cannot send HTTP/2 or open a connection for each request, and the harness allows only 64 shards, so
those rows and 128 shards were not measured. Many issuers were measured [in the verifier alone](vector-verification.md).
