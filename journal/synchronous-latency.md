# Latency and failovers with a synchronous mirror

**Problem.** With a bucket that answers in 100 ms (p99 400 ms), receipts should have a p99 under 750 ms, and a failover should cost at most 0.25 issuance seconds.
The first working version had a simulated p99 of 660 to 710 ms without any CPU cost, and one failover in ten exceeded the 1.5 s for which a node holds a request.

**Method.** The simulation runs the production sequencer and ring on five members in three sites, 30 ms apart, with log-normal request latencies (`synchronous_latency_test.go`).
It has no CPU time, no object sizes and no correlation between requests. Half of a request's latency precedes its effect. The figures on real processes follow at the end.

## The tail of a receipt

Five simulated minutes each, with one seed. The p99 rests on about 15 slow PUTs, so differences under 50 ms are noise.

| Interval between objects | After 170 ms without an answer | PUTs/s | p50, p99, p99.9 in ms |
|---|---|---|---|
| 200 ms | Nothing | 5.0 | 335, 662, 970 |
| 150 ms | Nothing | 6.7 | 312, 609, 813 |
| 100 ms | Nothing | 9.9 | 292, 709, 1,087 |
| 200 ms | Read the key | 5.0 | 332, 650, 1,111 |
| **200 ms** | **Read the key, and repeat the PUT** | 6.0 | 333, 554, 649 |
| 100 ms | The same | 11.8 | 284, 493, 617 |

More objects lower the median but not the tail, because each receipt waits for every earlier PUT. The design had rejected a hedge, since a service with a write limit refuses the second PUT.
That refusal is harmless: the first attempt continues, and both send the same bytes under the same condition, so at most one takes effect.

The built rule repeats a PUT after 1.7 times the median of the node's last 31, and after at least 100 ms. A fixed delay would double every PUT to a distant bucket.
The gain assumes that two requests are slow independently. That was not measured on a real service.

## Failovers

100 seeds per row. Each cell has the slowest receipt of a run, as the median, p90 and worst over the seeds, in seconds. The changes are cumulative.

| Change | Crash | Pause of a sequencer that leads the lock |
|---|---|---|
| First version | 1.23, 1.51, 2.09 | 1.35, 1.68, 2.62 |
| Repeat a slow PUT | 1.18, 1.42, 2.05 | 1.32, 1.60, 3.06 |
| The second head follows the first without the interval | 1.07, 1.27, 1.97 | 1.23, 1.50, 3.06 |
| The two fixes below | 1.06, 1.30, 1.75 | 1.23, 1.47, 1.57 |

The first guess for the worst cases was a slow PUT, and the hedge did nothing for them. Their traces showed two faults:

- If the ring's last object was the hint itself, and had been sent beside its parent, the search lacked that parent. It then read all 256 keys, which took 0.8 s. The window now starts three objects earlier.
- An early fence sent no heartbeat until it had looked at the lock's answer, which it now did only after the ring's claim. The next standby then superseded it.

## Entering the mode

Upgrades [stopped commits for 1.0 to 1.9 s](operator-test.md). The guess was the creation of the 256 keys, and it was wrong: they were already created while commits continued.
But the renewal then searched the ring again. A ring without a head gives no hint, so that search read every key, starting with eight at a time.

The serving term now repeats its search after it has created the keys, and the renewal inherits the result. No rule changes. The term notes the boot IDs before the search, and
a renewal with any other boot searches for itself (T1). To the ring, this is a takeover that was slow between its search and its claim, which fails if the key has changed.

20 seeds, with 200 ms for the generation's GET and PUT:

| Search | Slowest receipt: median, p90, worst |
|---|---|
| In the renewal | 1.73, 1.92, 1.96 s |
| Before it | 0.67, 0.73, 1.13 s |

On three real nodes without load, with 100 ms added to each request to the bucket, that takeover took 1.27 s before and 0.42 s after, in three runs each. The upgrade on contended cores was not repeated.

What remains is the claim, the generation and the first head, which must follow each other. The test is `TestEnteringTheSynchronousModeDelaysNoReceiptPastThePromise`.

## Large objects

At 24,000/s a receipt took 0.41 s on real processes, so 10,000 connections were always busy, and their answers came in bursts of 4,800. The interval is now 100 ms once 512 KiB wait.
Those five further PUTs a second are few beside the 190 of the tiles. Its gain by itself is the simulated 50 ms of the first table; it was not measured alone on real processes.

## How long a node holds a submission

A synchronous failover takes about 0.5 s longer, and its slowest receipts came close to the 1.5 s after which a node answered 503. The [load model](admission.md) gives the
lost issuance seconds at 24,000/s on four nodes, for a commit latency of 330 and of 450 ms:

| Hold; latency that counts as a queue | Outage of 1.1 s | 1.3 s | 1.5 s | Other scenarios |
|---|---|---|---|---|
| 1.5 s; 1.25 s | 0, 0.06 | 0.15, 0.29 | 0.38, 0.58 | Pass |
| 1.8 s; 1.55 s | 0, 0 | 0, 0 | 0.04, 0.18 | An overload at a latency of 900 ms serves 94.7% instead of 95% |
| 1.8 s; 1.25 s | | 0, 0 | 0.04, 0.18 | Pass |
| 1.75 s; 1.5 s | | 0, 0 | 0.10, 0.23 | Pass |

The hold is now **1.75 s, with the old 1.25 s**. That leaves 250 ms of a CA's 2 s for the network and the signature, and 150 ms before HAProxy's long attempt, which is now 1.9 s.

HAProxy keeps its two attempts of 900 ms: the first outlasts 99.9% of the commits, and the second ends after a typical takeover. Its limit of pending submissions rose from 24,000 to 43,000, which a takeover can accumulate.

## On real processes

`worst-day --short --cores-per-node 4` on one idle 32-core machine at d8acedd, with the test bucket. The host withheld at most 3% of its time, and every receipt was verified. [The manual](../docs/performance.md#the-mirror) has the table.

Without a fault, the p99 was 514 ms, and nothing took 2 s. A pause, a cut and a lost site cost at most 0.05 s, with write gaps of 1.3 to 1.7 s. **A crash missed its goal in three runs of four:** 1.26, 0.16, 0.29 and 0.36 s.

A crash differs from a pause in that the dead node's clients move at once, so the survivors get a quarter more load during the takeover. In the worst run they opened 31,000 connections in 2 s, and used all of their cores.
The first appends then took 221 ms instead of 35, and the takeovers of the three other runs 0.60, 0.76 and 0.99 s, against about 0.5 s in the simulation. Calls of over 1.25 s closed the admission window, and its refusals lasted 4 s more.

Two changes are untried: keeping a takeover's own delay out of the window, and postponing handshakes on the node that takes over. At 24,000/s HAProxy could not be measured, because 20,000 descriptors hold only the 10,000 connections of the steady state.

The first was [then built](outages-and-the-window.md). At 4be5c44, three crashes cost 0.35, 0.02 and 0.30 s on the same machine. The runs did not alternate with the older build. [Separate machines](worst-day-at-full-size.md) then carried that rate through HAProxy.
