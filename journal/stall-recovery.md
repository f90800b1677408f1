# Recovery from a stall

**Problem.** p99 should be normal 3 s after a stall. After 8 of 12 storage stalls, the worst of seconds 4 to 8 was 204 to 1,264 ms.

**Result.** It is now 40 to 142 ms, which is still above the healthy 80 ms in half of the runs.
Part of that difference is a correction of the measurement. The product's share is small, and within the noise of the last comparison.

All runs are `tilelog-harness stress storage-stall` or `lock-stall` on 2-core nodes of one 8-core virtual machine. "Worst" is the worst p99 of
seconds 4 to 8, in ms. Five early runs with 22 to 349 s of steal time had up to 1,454 ms, and are in no comparison.

## Timeline

From a build that logged every append and swap, with `GODEBUG=gctrace=1` and the client's record in steps of 200 ms:

| Seconds after a 5 s stall | Event |
|---|---|
| 0 | 9,000 requests are held, on as many connections. About 3,400 more wait to retry. |
| 0 to 0.6 | The sequencer cuts five batches of 3 to 4 MB. The first appends take 400 ms. No receipt yet. |
| 0.6 to 1.7 | The backlog drains, at up to 20,000/s. |
| 1.8 | p99 is 50 ms. |
| 2.6, 4.0, 4.8 | Each node in turn has its first collection since the backlog: 214, 248 and 270 ms. p99 reaches 102, 268 and 63 ms. |

The first guesses were wrong. No node stepped aside as slow. A standby took over after 6 of 11 stalls, but runs without a takeover missed too.

**The cause is stack shrinking.** A submission grows its connection's stack to 16 KB. Once the connection is idle, the next collection copies
the stack to 8 KB: `shrinkstack` was 55% of the collector's profile. The following collection takes 35 to 60 ms. Goroutines that allocate must assist,
and the commit path allocates the most, which probably explains why one node's collection delays all receipts.

**The client has the same pause.** In two of four runs, its own collection took 302 and 338 ms, and showed as a p99 of 196 and 209 ms while the nodes were nearly idle.

## Roofline

A backlog of 12,400 at about 300 µs per receipt is 3.7 CPU-seconds. New entries need 0.9 of the 6 cores, so it takes 0.7 s. An election would add up to 0.8 s, and a
takeover 20 ms. But the last refused client returns only after 1.25 s (`Retry-After: 1` plus jitter), which is the bound. The measured 1.7 s is 1.4 times that.

In the profile of those 2 s, `memmove` and `memclr` are 28%, mostly under the copies of the large batches and probably as page faults. Signing is 10%, and verification 7%.
The copies were left alone, because the drain ends well within 3 s.

## Attempts

Stalls of 5 s. The variants of each series alternated, with the client's collector suspended for the baseline too.

| Series | Variant | Worst | Peak MiB | Steal, s |
|---|---|---|---|---|
| 1 | `b494549` | 134, 255, 185, 58 | 476 to 526 | 1.7 to 5.3 |
| | A: circuit breaker | 55, 80, 171, 148 | 253 to 327 | 1.6 to 6.7 |
| | **B: collect when the burst has drained** | 51, 101, 59, 58 | 435 to 477 | 2.0 to 6.6 |
| 2 | `b494549` | 49, 48, 75 | 445 to 478 | under 1 |
| | C: verify on another goroutine | 217, 53, 226 | 485 to 534 | under 1 |
| | A and B | 52, 33, 44 | 270 to 292 | under 1 |
| | A and C | 76, 41, 40, 45 | 289 to 372 | up to 1 |

**B is kept.** It does not shorten the collection. It moves it to the end of the burst, where latency is high anyway. Its cost is
at most one more collection per second under an oscillating load. With the final harness, `b494549` had 65, 59 and 66 ms against 40, 43 and 99 for `804c862`: **no gain**,
except in peak memory (442 to 493 against 386 to 423 MiB). Over all 5 s storage stalls without evidence or the client's pause, the baseline exceeded 110 ms in 4 of 12 runs, and B alone in 0 of 8.
The remaining spikes of 95 to 142 ms were not traced.

**C** kept stacks at 8 KB in a test with a fake index, where the collection fell from 77 to 27 ms. Real nodes still had collections of 241 and 300 ms, so
some other call probably grows the stack too. It was not committed. `GODEBUG=gcshrinkstackoff=1` gave collections of 71 to 123 ms in one disturbed run, but must be set in the process's environment.

### The circuit breaker won at 5 s and lost at 60 s

After 1.5 s without an answer from the sequencer, a node held 256 requests (128 in series 1) and refused the rest before verifying them. Its best run was normal after
1.2 s, the roofline. It is complete in `181ad2f`, and `804c862` removes it.

A request that is refused at once returns five times in the client's 5 s, not twice. So 15,000 attempts/s, none of them verified, arrive when commits resume.
They also seem to saturate the client's two cores, which then opens thousands of connections in the middle of a stall.

| Stalls of 60 s, both kinds | Slowest attempt, s | Worst | Steal, s |
|---|---|---|---|
| A and B | 1.63, 3.54, 2.80 | 78, 2598, 1264 | 3, 15, 14 |
| With at most 512 entries in flight for 5 s afterwards | 1.55, 2.11, 2.65, 1.72, 1.74 | 80, 68, 2929, 78, 35 | 6, 12, 9, 14, 3 |
| And staying open when all held requests time out together | 1.71, 2.20, 1.80, 3.52 | 142, 42, 1886, 1707 | 10, 3, 34, 19 |
| B alone, 8 runs | 1.65 to 1.96 | 36 to 265 | 1 to 9 |

These rows did not alternate, and the breaker's had more steal time, so it may do better with a larger client. But the limit of 512 also caused
1,272 refusals in 60 failovers that had none before. Holding a request is backpressure on a client that retries. The mistake was to commit the breaker after only the short stalls.

### The client's collector

Suspending it for the recovery made the client grow by 900 MB, and was replaced by one forced collection 2.5 s after the end. The workload is unchanged.
By itself, on `b494549`: 226, 196, 221 and 70 ms without either, and 60, 65, 59 and 66 with the forced collection. Those series were up to an hour apart, and the
harness's proxies moved to their own process between them.

## Needless handovers

In [the soak](promise-check.md), nodes judged themselves slow 13 times, at 18 to 84 ms against a peer's 3 to 8. Three times the busiest shard moved and came back within 4 s,
because its new node was then the slow one. So the latency followed the load: it was queueing, and six single samples in a row could not tell that from a slow device.

The detector now samples every 10 ms while it is suspicious, and compares the minimum fsync plus the minimum round trip. A queue drains
at times, and a slow device does not. The cost is that **a disk with an occasional fast fsync is not detected**. The soak's handovers were not reproduced here, so the gain is reasoned and unit-tested only.

One `slow-node` run had exactly the four expected handovers, each about 2 s after its fault. Recovery took 0, 3 and 3 s for the disk of the follower, sequencer and lock leader, and 0, 3 and 10 s for their links.
That miss is not late detection. With one node's links slow, p99 through the others stays at 40 to 48 ms against a healthy 26 to 30, so one noisy second exceeds twice the healthy value. Why it stays higher is open.

## The collection after a burst was removed

With flow control, a stall no longer leaves thousands of large stacks. After `stress lock-stall --duration 5s`, the worst p99 from the fourth second on was 33, 64 and 41 ms
with the collection, and 33, 54 and 58 ms without. Peak memory was 193 to 199 MiB, and 190 to 209 MiB.
