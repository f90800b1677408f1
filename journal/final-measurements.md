# Measuring commit 55ec18f

**Problem.** The first comparison with the peers verified no receipt and used old versions of them, and no goal had been measured with a
witness and the mirror. The results are in [Performance](../docs/performance.md); this entry has what is behind them.

## The peers became faster

The guess was a gain of about a quarter, the share of Sunlight's old certificate parser. v0.12.0 takes 533 µs per RSA-2048 receipt, where v0.9.0 had
taken 962 in an earlier run. So our ratio went from 0.50 to 0.58, although our own figure fell from 431 to 308. That fall
overstates the gain: the old method included a cold start and 4,000 connections. With one method, P-256 fell by 10%.

| Peer | Differences from its release | Tuning |
|---|---|---|
| Sunlight and Skylight v0.12.0 | torchwood v0.10.0; no locking of the executable in memory; no subtree signatures in the unused witness; no download of the Tor exit list, which is on by default | Period 400 ms, or 1 ms for latency |
| TesseraCT v0.2.0 | Tessera v1.0.1, and so Badger's default options | Batches of 1,024, or 50 ms for latency; checkpoints every 100 ms, polled every 20 ms |

Sunlight took 522, 531, 508 and 471 µs with periods of 200, 100, 20 and 400 ms (4,000, 2,000, 1,024 and 3,000 connections), and TesseraCT 796 and 653 µs with
4,000 and 2,000 connections. Each got its cheapest setting, which cost Sunlight 5% of its rate in that trial. v0.1.1 stays in the table because it is unmodified.

Every receipt of every log was valid and in its tree. At saturation Sunlight and tilelog each refused up to about 6% of attempts,
Sunlight without `Retry-After`. TesseraCT v0.1.1 answered three valid submissions with a final error.

## TLS reconnections starve the harness

`failover --tls --partition` had run only at 200/s. At 3,000/s it failed in both full runs, in rounds 33 (an earlier commit) and 21. Each
collapse began with a freeze; in the first, writes stopped for 28 s.

The nodes kept answering HAProxy's checks after exactly their own timeout of 750 ms, while their calls to each other timed out. In the
second run, the harness went from 1.6 cores and about 2,500 descriptors to 7 cores and 19,700, and each node fell to about 0.2 cores. The client's handshakes run
in the same process as the proxies between the nodes. Delayed peer traffic holds more requests, which open more connections.

Without the proxies, 80 failovers passed, though one freeze lost 1.48 issuance seconds. The client and HAProxy still shared the nodes' cores. Limiting the
client's connections would have removed the burst under test, so it was not done. [Failover behind HAProxy with TLS](tls-failover.md) has the causes and the fixes.

The load generator also had a bug: fasthttp handshakes within its first write, before it sets a read deadline. An attempt on a paused node
therefore never timed out, which showed as a write gap of 8 s.

## A contended host

One machine's steal time rose from under 0.15 cores to between 2.5 and 3.4 of its 8. The affected series were repeated on other machines,
the lock stalls with and without evidence on one each. The disturbed figures were:

| | Result |
|---|---|
| 12 lock stalls | Slowest attempts of 1.9 to 3.7 s; p99 of 120 to 800 ms even before the stall; at most 667 MiB |
| p99 at 46/s | 113 to 137 ms |

Record steal time with each run: nothing else distinguished these from a regression.

## Two suspected regressions

Recovery from a stall and p99 at 3,000/s were both worse than the first release's published figures. The stalls now ran on 2-core nodes instead of 4-core ones.
Alternating both commits on one machine showed no consistent regression:

| | `11bcfff` | `55ec18f` |
|---|---|---|
| p99 ms in the first second after a 5 s lock stall, on a slow machine | 1776, 1167, 1544 | 1099, 1077, 2759 |
| p99 ms at 3,000/s, P-256 | 36, 67, 56 | 24, 44, 31 |

Storage stalls, whose recovery is the slower, were not compared in this way.

## Fault runs of the first release

These were not repeated at this commit. `verify-history` passed in each.

| Run | Receipts | Longest write gap |
|---|---|---|
| 1,000 random faults, seeds 100 to 107, on three and five nodes | 7.7 million | 4.9 s, cold starts included |
| 100 cold starts, each with a stale disk; with seed 85 the client gave up on 75 submissions | | 4.8 s |
| Power loss of one of three machines 3 times, and of all 3 times | 449,389, none lost | 2.65 s |
