# Failover and speed at e5fcb4a

**Problem.** Elections, the order of standbys and the index had changed since 420242d. The write gap's definition was also wrong.

## The write gap was understated

Any receipt for a new submission ended a gap. A retry that the log answered from its index therefore ended one although nothing had committed: in the soak of
804c862, a takeover of 1.6 s showed as gaps of 0.98 and 0.81 s. Earlier figures from runs with retries can be too low.

| Rule | Verdict |
|---|---|
| Ignore every retry's receipt | It overstates when all clients retry, and HAProxy's retries are invisible to the client. Not built. |
| Ignore a retry whose timestamp precedes its attempt | Kept. It covers a batch whose receipts were all lost. |
| Count only a timestamp later than all before it | Kept too. It covers HAProxy's retries. |

The first version read the clock twice for a first attempt, so every attempt looked like a retry. A sequencer with a slow clock then had a false gap of 1.29 s.
The independent check's rehearsal found that.

## TLS failover, old against new

[Another entry](early-release-measurements.md#failover) has three full runs. One had a gap of 2.66 s, where 804c862 had at most 0.92 s, so both releases then ran alternately with the
new client: `failover --count 10 --duration 150s --partition --tls`. Nodes, HAProxy and the client shared 8 cores, of which a fifth was idle on average.

| Commit | Median gap in a partition, s | Worst gap, s | Worst lost issuance, s | Planned moves |
|---|---|---|---|---|
| 420242d | 0.58, 0.59, 0.58 | 1.01, 0.91, 1.39 | 0.05, 0, 0.02 | 3, 4, 4 |
| e5fcb4a | 0.58, 0.59, 0.63 | 1.63, 0.94, 1.83 | 0.45, 0, 0.28 | 20, 13, 14 |

The two worst gaps in that table, and the worst after a crash, each had one takeover of about 0.8 s, and no competing one. All came within 13,000 entries after a segment's end, so sealing
probably competed with the handshakes. A takeover now avoids the lock's leader, so the harness makes more planned moves, which changes the spacing of its faults.
**Whether the new code is slower under CPU shortage is open.** No profile was taken.

The same comparison on 32 cores used 8 faults of each kind, and each commit's own client. Other tenants disturbed the first two pairs.

| Pair | Wait for the host's CPUs, s, old / new | 420242d: worst gap, lost issuance | e5fcb4a |
|---|---|---|---|
| 1 | 1,068 / 3,148 | The client ran out of descriptors in round 4 | Not finished after 200 s |
| 2 | 1,373 / 1,174 | 1.14, 0.00 | 1.78, 1.08 |
| 3 | 0.3 / 1.8 | 0.72, 0 | 0.73, 0 |

## Speed

`benchmark --server-cpus 0-3 --connections 1024`, alternately on an undisturbed machine. The difference is within the noise.

| | Issuer | 420242d | e5fcb4a |
|---|---|---|---|
| CPU µs per receipt at saturation | RSA-2048 | 291, 228, 232 | 232, 261, 228 |
| | P-256 | 295, 240, 240 | 258, 272, 237 |
| p99 ms at 3,000/s | RSA-2048 | 20.5, 19.3, 19.7 | 20.5, 20.1, 31.9 |
| | P-256 | 21.8, 19.3, 22.3 | 21.0, 20.1, 19.7 |

## Membership bursts

With the 100 joining nodes on the same machine, p99 had been 78 to 117 ms against 63 to 82 without them. With those nodes
[on another machine](first-release-scale.md#membership-bursts), the medians do not differ. The shared machine was the likely cause.

## At 6a2d41e

The takeover has since [become shorter](member-return.md), and the measure stricter again. A failed sequencer's last batch has the latest timestamp, so HAProxy's retry could reveal it 600 ms into a gap
and split that in two. For 100 ms, a receipt is now ignored if it trails its timestamp by 200 ms more than the previous one. Comparing the timestamp with the client's clock was rejected, because clocks are among the faults.

The TLS comparison was repeated with everything on 8 cores of a 32-core machine, and the new client for both.

| Commit | Median gap in a partition, s | Worst gap, s | Lost issuance, s |
|---|---|---|---|
| 420242d | 0.65, 0.53, 0.58 | 1.66, 1.08, 0.87 | 0, 0, 0 |
| 6a2d41e | 0.53, 0.59, 0.59 | 0.85, 0.79, 1.04 | 0, 0, 0 |

That shows no regression, but about three of those cores were idle, so it is a milder shortage than before. The old commit's first run was slightly disturbed.

Three runs of `rolling-restart` failed, with submissions of up to 1.2 s, because they were started by mistake beside a `faults` run on the same cores. Alone, every run passed.

## At 7625dee

After [the earlier detection](failure-detection.md), the three runs of 60 faults were repeated once each. Cells give the worst write gap in seconds.

| Commit | Surviving nodes | TLS | TLS and evidence |
|---|---|---|---|
| 6a2d41e | 0.75 | 1.63 | 1.11 |
| 7625dee | 0.75 | 1.29 | 1.10 |

The versions did not alternate, and the change saves at most 0.1 s. So this does not show that a gap of over 1.5 s with TLS is gone.
