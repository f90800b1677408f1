# Measuring commit 804c862

**Problem.** [Shorter timeouts](takeover-latency.md), a new rule for slow nodes and [an earlier collection](stall-recovery.md) outdated several
published figures, and each could cost something elsewhere.

## Against b494549

The commits alternated three times on a 32-core machine, both under the harness and HAProxy configuration of `804c862`. Three tests ran at
once on one disk: failovers on 8 cores, `slow-node` and then `benchmark` on 8, and the stalls on 16. All but `benchmark` had a witness and the mirror.
Every history verified.

| | `b494549` | `804c862` |
|---|---|---|
| Seconds that the cores waited for the host | 9, 1920, 718 | 6, 267, 967 |
| Median write gap after a freeze, with TLS, s | 0.74, 0.79, 0.77 | 0.54, 0.54, 0.54 |
| Worst write gap of 60 failovers, s | 0.88, 1.16, 1.02 | 0.84, 0.89, 0.81 |
| Worst lost issuance, s | 0, 0.07, 0.04 | 0, 0, 0 |
| Slow node cases met, of 6 | 6, 1, 4 | 6, 6, 4 |
| Worst p99 ms of seconds 4 to 8 after a storage stall of 5 s | 33, 293, 22 | 25, 27, 26 |
| The same, of 60 s | 31, 161, 73 | 42, 33, 50 |
| The same, after a lock stall of 5 s | 26, 189, 174 | 25, 43, 119 |
| The same, of 60 s | 25, 58, 30 | 28, 64, 52 |
| Peak MiB in a storage stall of 5 s | 560, 475, 563 | 399, 430, 405 |
| p99 ms at 3,000/s, P-256 | 21, 102, 36 | 23, 29, 61 |
| CPU µs per receipt at saturation, P-256 | 261, 387, 355 | 283, 330, 372 |

Only the shorter median gap and the lower peak memory exceed the noise. **In the one quiet round, both commits met the stall and slow node
goals in every case.** So those misses mostly follow the host and the node size, and the better totals of `804c862` are no proof of a gain.
The earlier collection shows in that round only: the third second after a storage stall had a p99 of 68 and 30 ms, against 213 and 287.

Two results suggested a regression, and were repeated on an 8-core machine:

| | `b494549` | `804c862` | Sunlight v0.12.0 |
|---|---|---|---|
| CPU µs per receipt, P-256, alternating | 332, 324, 395 | 368, 331, 381 | 641, 662, 628 |
| Thousand receipts/s | 12.3, 12.6, 10.2 | 11.1, 12.6, 10.4 | 4.6, 4.4, 4.7 |
| Median / worst write gap of 50 cold starts, s, one run | 2.9 / 8.5 | 2.4 / 7.0 | |

The CPU ranges overlap, so a cost of up to a tenth is neither shown nor excluded. The cold starts' earlier worst gap of 3.1 s was from another machine.

## Spurious takeovers

The first 30-minute run with the shorter timeouts had no takeover, but one lock election. Its three nodes shared two cores, and a second cluster
ran on the same machine and disk, so the cause is unknown. On the documented four cores, and alone, `804c862` had neither, at 15,451 receipts/s
and a longest write gap of 0.29 s.
