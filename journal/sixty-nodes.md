# Sixty nodes with every role on 8 cores

**Problem.** After a jump from idle to 3,000 submissions/s, new processes lost 24 to 25 of 25 s. The goal is 0.05 s, with the sequencer killed at second 12.
[large-clusters.md](large-clusters.md#sixty-nodes-with-every-role-on-8-cores) has the earlier attempts.

**The measurements are weak.** The steady state takes about 80% of the machine, whose speed varied with its host's other load. One build lost 0.09 s and, 80 s later,
17.9 s. Until the final series, the generator also left its ports in `TIME_WAIT`, which may have slowed each following run. So most changes below rest on their share of a profile,
and **their gain in lost issuance is known only together**.

## Causes

The shares are of the CPU time in the first 3 s, unless stated.

| Cause | Share | Change |
|---|---|---|
| Every node opened a lookup link to nearly every other one: about 3,400 TLS handshakes | 36% | Lookups go to a greedy cover of the partitions, whose links open in advance. Handshakes then took under 5%. |
| A lookup was hedged after 25 ms, to every replica in turn. That opened all links again, so the cover alone still left 20% for handshakes. | 18,000 to 28,000 hedges | A remote lookup is hedged after 200 ms, and only one at a time. This replaces the delay from recent latencies, which is zero in a new process. |
| A submit node whose call was 100 ms old polled the write set for a successor, for each shard | About 20% throughout | Members hold one call per node, and answer it when their promise changes. |
| The window's minimum admitted 8 entries × 8 shards × 60 nodes. At 1,200/s they took 3 s, so their requests expired. | | More than ten nodes share 80 credits per shard, down to 2 each. |
| An expired request returned its credit while its entry was still in flight | | The credit returns with the batch. |
| A backlog gave each of 60 processes 8 threads, so the sequencer got a third of a core of the 0.8 that it needs | | Only lock nodes, members and standbys take all processors for a backlog. |
| Every node verified eight P-384 signatures per issuer before it built a table, and built wide tables that it never amortized | 10% | The thresholds are 2 and 2,048 uses, instead of 8 and 256. |

[Small machines](small-machines.md) led to longer intervals for forwarding and rounds, which apply here too.

## Runs

The first three rows had the client on the same machine. "Links" is the first three changes and the thresholds, in one of their intermediate forms.

| Variant | Lost s | Of s | Receipts/s |
|---|---|---|---|
| Before | 24.0, 24.3, 25.0 | 25 | |
| Before, with `GOMAXPROCS` of 1; of 2 | 24.9; 22.6 | 25 | |
| Announced successors and the cover, with hedges after 25 ms and no links in advance; the same without the backlog rule | 23.7; 24.9 | 25 | |
| Links | 19.7, 24.8 | 25 | 1,275, 448 |
| Links, and `GOGC=400` | 0.009, 15.6, 24.9 | 25 | 2,979, 1,415, 75 |
| Links, and `nice` for 55 nodes; `SCHED_BATCH`; one thread | 0.001; 19.7; 23.2 | 25 | 2,975; 1,165; 1,103 |
| Links, the intervals, and the expired request's credit | 24.9, 24.9, 24.8 | 25 | 479, 456, 885 |
| Those, and the restricted backlog rule | 4.5, 16.5, 13.3, 16.0, 16.1 | 18 | 2,384, 1,227, 1,687, 1,303, 1,230 |
| Those, and the shared minimum | 0.20, 8.2, 17.5, 0.09, 17.9, 16.0 | 18 | 2,985, 2,192, 480, 2,969, 273, 916 |

## Result

Commit 445e80c and the first release alternated on one 8-core virtual machine, with five lock nodes and write sets of five. The client had its own machine, a corpus and
40 tailing monitors. It offered 3,000/s for 25 s to new processes. The sequencer was killed at second 12, and restarted 3 s later.

| | Lost s | Receipts/s | Longest write gap, s |
|---|---|---|---|
| 7b3c1ef | 25.0, 25.0, 25.0 | 2, 0, 0 | 28.6, 28.7, 28.6 |
| 445e80c | 15.5, 15.2, 0.22 | 2,131, 2,196, 2,934 | 1.8, 2.0, 1.1 |

Every run that had receipts passed `verify-history`. **The goal is missed.** Writes no longer stop, but in two runs the retries outlasted the load, and left 11,629 and 5,587 submissions unanswered.

A profile of an intermediate build without a backlog showed 5.9 cores, or 2 ms per receipt. Verifying and signing took 0.6 of them, so the cost is ten times that roofline.
System calls took about 1.5 cores, and the scheduler and its monitor thread 0.7. At 50 submissions a second, a node wakes for nearly every message.
Too little CPU time remains to refuse a backlog of retries and to clear it.

## Rejected

- **Fewer collections.** Collection took a tenth of the first seconds, and `GOGC=400` looked good in single runs. The first three runs of each of the last two rows let a small busy heap
  grow by 48 MiB, and alternated with the others. They show no gain. The code is in the parent of 4f86c23.
- **A lower priority for nodes outside the commit path.** It gave the best run, but a second one lost 6.4 of 7 s. A process cannot raise its priority again when it becomes
  a member, and under systemd each service has its own share anyway.
- **One placement of the index for all shards**, which needs only 16 links, was not built. It would move every replica in an upgrade, and put all of the index on 80 nodes.

The longer hedge delay has a price. While a remote replica is silent but not yet down, some of its lookups take 200 ms instead of 25.

## No deterministic test

A model had the real admission windows of 60 nodes and 8 shards before one path of 3,750 entries/s, with refusals at a tenth of an entry's cost. After a jump to 3,000/s and a stall of 1 s, it lost 0.04 s of issuance,
less than with three nodes. So the windows do not cause the loss by themselves. A model of the shortage of CPU time would only restate its own assumptions, and was not added.
