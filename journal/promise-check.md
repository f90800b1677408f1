# The final check of the promises

**Problem.** Since 11bcfff the HTTP server, the commit path, membership, halts and signature verification had changed. This check
of commit 55ec18f recorded what clients sent and received for an hour while machines failed, and compared it with each promise.

**Result.** No wrong answer and no lost receipt. One fault delayed writes past the 1.5 s limit, twice. Commit 56c4bc3 addresses it,
and is **not** covered by this run.

## Method

Five 4-core AMD EPYC virtual machines ran all roles, set up by `tilelog init` with `write_set_size: 5` and 8 shards. Their disks
were loop devices and their network was tunneled, which adds latency. An 8-core machine ran a witness, the mirror and the clients:
3,000 submissions/s by Zipf with mixed issuers, 5% duplicates and 1% invalid chains, 40 tailing and 4 bulk monitors, and 20 pollers.
There was no load balancer, so a fifth of the submissions started at each node, failed or not. A power loss dropped unsynced writes.

`verify-history` checked each 10-minute record against the whole tree while the run went on. A second recorder and checker, which
shares no code with tilelog, sent 50 more submissions/s, with concurrent and late duplicates. After each it read a checkpoint from
a random node, and after a fifth of them a tile. It rebuilt each tree from level 0, and verified SCTs with certificate-transparency-go.
In a record altered on purpose, it found a stale checkpoint, an exchanged SCT, a changed tile and a status 500.

## Verdicts

The first 40 minutes are verified: 7,126,800 receipts. P1, P2, P3 and P5 hold. P4 holds except for the two write gaps below.

## Faults

Each fault began with all nodes ready. S marks the busiest shard's sequencer, and L the lock's leader.

| Minute | Fault | Longest write gap, s | Lost issuance seconds |
|---|---|---|---|
| 11 | Power loss of S and L, 20 s | 0.96; **1.86** at its return | 0.73 |
| 12 | Pause of S, 20 s | 0.98 | 3.91 |
| 13 | S restored from minute 3; ready after 29 s | 0.61 | 0.01 |
| 15 | S emptied; ready after 21 s | 0.46 | 0.00 |
| 16 | Pause of L, 8 s | 0.89 | 1.52 |
| 17 | Power loss of S and L, restarted at once | 0.89 | 0.14 |
| 18 | SIGTERM of S | 0.27 | 0.00 |
| 21 | Silent partition of S and L, 20 s | 1.01 | 3.85 |
| 22 | Two nodes, with S and L, partitioned from the others but not from clients, 25 s | 1.14 | 9.86 |
| 24 | S receives nothing from other nodes, 8 s | 1.03 | 1.50 |
| 25 | S and L restored, and another node emptied; ready after 40 s | 0.82 | 0.07 |
| 28 | Power loss of two nodes, with S and L, 20 s | 1.04; **1.67** at their return | 1.13 |
| 32 | Pause of two nodes, with S and L, 12 s | 1.29 | 5.06 |
| 33 | Silent partition of S, 8 s, with a power loss | 0.92 | 1.39 |
| 35 | Silent partition of S, 15 s, while L is restored; ready after 50 s | 0.99 | 3.50 |
| 37 | Power loss of S and L, 90 s | 0.84 | 0.14 |
| 42 | Power loss of two nodes, with S, 5 s | 1.03 | 0.57 |
| 43 | Pause of L, 3 s | 0.90 | 0.38 |
| 44 | Link between S and another sequencer broken, 15 s | 0.16 | 2.57 |
| 46 | S restored from minute 3; ready after 83 s | 0.61 | 0.02 |
| 49 | S and L emptied; ready after 106 s | 0.71 | 0.00 |

In pauses and partitions the loss is a fifth of the duration for each failed node: the client kept starting submissions there.

**A return cost more than the failure.** When a member came back after 20 s or more, the table listed it as up just before the
sequencers had reconnected. Each counted the whole downtime as a broken link, so all 8 shards were handed over at once, and each
then needed a further epoch. This happened at all three such returns from a power loss. 11bcfff has the same rule.

## Resources

![Memory, descriptors, goroutines, etcd's size, latency and write gaps over the hour](../docs/plots/soak.png)

From minute 10 to 50, the medians of the two nodes that were never restarted stayed at 673 to 708 MiB.

## On one machine

These ran on commits shortly before 55ec18f, on an overloaded machine, so their timing was not judged.

- 125 random kills, pauses, restores, emptied directories, cold starts and removals on 3, 5 and 8 nodes, one run mixed with
  11bcfff. Both checkers passed, `verify-history` on 1.39 million receipts.
- With two or three of three directories restored, or all emptied, no receipt was returned. The originals resumed the log.
  A halt for a fork outlasted cold starts and the deletion of each lock directory in turn.
- The certificate-transparency-go client and curl worked, over HTTP/1.1, TLS and HTTP/2.
- 186 raw HTTP exchanges were compared with 11bcfff. One difference could fail a valid submission: a late chunked body got 400
  instead of 408. It was fixed. The others concern malformed, oversized or absent requests.
- **Open:** once the members of a halted shard have restarted, a node's assessment of lost segments never ends, so its scrubbers
  start for no shard. Other shards were still served, sealed and repaired.
- **Unexplained:** at a load average near 80, two of five nodes took 35 s to rejoin the lock, and lock reads timed out meanwhile.
  Four repetitions took at most 3 s.

The simulation's `RetainedBytes` had changed from 4,000 to 3,000. Its 3,000 seeds pass with either value, and it still detects all
15 mutations. No other fault test had lost a limit or an assertion.

## Not checked

Wrong clocks, clones, corrupt or full disks, block-level rollbacks, an external lock, a load balancer, TLS under load, the mirror's
content, a shard above 4 million entries, and the target of 3,000/s on one shard with two of three machines.
