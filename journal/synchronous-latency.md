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
