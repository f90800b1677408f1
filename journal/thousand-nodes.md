# A thousand nodes with default roles

**Question.** Are 1,000 nodes with default roles `ready` within 60 s, do they carry 24,000 submissions/s on one shard, and do they lose under 0.5 s of issuance when the sequencer fails?
One machine cannot answer: [700 nodes did not start on 14 cores](mass-start.md#failures), and 1,000 idle nodes alone need 10 cores and 61 GB.

**Size.** At an estimated 2 ms per receipt, as in [sixty-nodes.md](sixty-nodes.md), the load needs 48 cores, and the network's tunnels as many again. Twenty 8-core machines with 50 nodes each
are the fewest that keep a third idle, and that give the lock nodes, the standbys and the members a machine each.

## Method

Twenty 8-core virtual machines, 2 ms apart, ran 50 node processes each, from `tilelog-harness throughput prepare --tls --write-set-size 5 --mirror synchronous`. Every node declared its own `host` and no zone, so the cluster took itself for 1,000 hosts.
The five lock nodes, the five standbys and the five members were each on a different machine. The bucket was the harness's in-memory server on a 4-core machine, with a latency of 100 ms (p99 400 ms). There were two layouts:

- **Default roles** (`--default-roles`): 64 nodes accept submissions, and 936 have only `storage` and `read`.
- **Every role:** all 1,000 accept submissions and may be sequencers. `init` does that only with explicit `roles`.

Eight clients, of 4 cores in the runs of 750e67a and 6 later, offered 24,000/s from P-384 issuers with `--instances 100 --abandon-after 2s`, beside 8 tailing monitors. Each used an eighth of the submit nodes and followed their weights,
as one of eight balancers would; there was no HAProxy. The load rose for 5 s, and was measured from second 10. A fault was SIGKILL or SIGSTOP of the sequencer's process for 6 s (8 s in the first run), and the lost seconds include the submissions that were sent to that node.
All processes of a start began in the same second. The times to `ready` are from the logs, rounded up to a second. Every machine sampled `/proc` each second.

There were three sets of machines, one for each commit. "57a79c0+" is that commit with [the second mutex](#submissions-delayed-the-sequencers-own-events).

**What is easier than 1,000 machines:** a node could use 8 cores, except in one start; there were no sites; the shards had at most 2 million entries; and a fault hit a process, not a machine. What is harder: the sequencer shared its machine and its network tunnel with 49 nodes.

## Starts

| Layout, and shards | Commit | Half, 90% and all `ready`, s | The nodes' CPU, core-seconds | User, system, steal, idle % |
|---|---|---|---|---|
| Default, 1 not yet created | 750e67a | 7, 12, 15 | 500 | 15, 16, 7, 62 |
| The same | 4a805b4 | 7, 12, 13 | 415 | 14, 11, 4, 69 |
| The same | 57a79c0+ | 8, 28, **32** | 690 | 10, 9, 8, 73 |
| Default, 1 with 1.6 million entries, after all nodes were killed | 750e67a | 7, 12, 15 | 460 | 16, 12, 7, 65 |
| Default, 8 not yet created | 4a805b4 | 11, 16, 19 | 690 | 18, 13, 9, 59 |
| Default, 8 empty, after all nodes were killed; **each node pinned to one core** | 4a805b4 | 14, 22, **27** | 600 | 13, 8, 3, 76 |
| Every role, 1 not yet created | 4a805b4 | 9, 16, 19 | 590 | 14, 14, 4, 68 |
| The same | 57a79c0+ | 9, 14, 17 | | |
| Every role, 1 with 1.5 million entries, after all nodes were killed | 4a805b4 | 6, 9, 12 | | |
| The same, with 1.7 million | 57a79c0 | 9, 12, 16 | | |

**The goal of 60 s is met.** No node was marked down in the runs of 4a805b4. The shares and the CPU time are those of about the time to 90%, and iowait was 1%. The limit is that CPU time on 160 cores, 3 to 4 s.
The nodes mostly waited for the lock nodes' [pacer](mass-start.md#review), as their logs show, and the last ones were simply last in its queue: they were on different machines, and `ready` at most 3 s after they served.
One-core lock nodes admit 50 nodes a second, which makes 20 s the limit of the pinned run; they used 25 to 51% of their cores. Raising that rate was not tried.
In the start of 32 s, the last 280 nodes became `ready` at about 15 a second, while one lock node's machine had a steal of 54%. They were probably in its queue, which a node does not leave for an idle one.
`shard create` took 4 to 6 s, and 30 s for eight shards.

An idle node without log keys used 0.7% of a core and 54 MiB at the median, and the busiest lock node 10 to 12% and about 230 MiB.

## The load, with default roles

| | 750e67a | 4a805b4 | 57a79c0+ |
|---|---|---|---|
| No fault: served per second; p50, p90, p99 in ms; lost s | 23,950; 300, 438, 641; 0 | 24,010; 277, 373, 475; 0 | 23,550; 331, 475, 616; 0 |
| Kill: lost s; write gap, s | **0.51**; 2.3 | 0.30, 0.12; 1.5, 1.8 | **1.13**, 0.32; 2.8, 1.5 |
| Pause: lost s; write gap, s | **0.62**; 2.1 | 0.39, 0.30; 2.0, 2.1 | 0.27, 0.37; 2.0, 2.0 |
| Verified receipts | 1,643,701 | 1,974,261 | 1,954,553 |
| Steal: mean; the worst machine, % | 8; 28 | 7; 67 | 14; 50 |

**The goal of 0.5 s was met in seven of ten faults,** and in seven of the eight since [the window's recovery after an outage](outages-and-the-window.md). The runs had different machines, so no gain is attributed to that change.
In the worst fault every step was slower: the takeover ended after 1.16 s, and 36,700 held entries then took 0.49 s for their append and 0.51 s for the bucket. They waited 0.8 ms for the mutex.
**Most write gaps exceed the 1.5 s of P4,** as they do [on five machines](synchronous-mirror-on-machines.md).

Where a receipt's time went without a fault, at 4a805b4 unless marked:

| Mean ms | Measured | Limit |
|---|---|---|
| Lookup, on another node (750e67a) | 7 | 2 |
| Wait for a batch: 64 submit nodes forward every 51 ms (750e67a) | 26 | 0 |
| The sequencer's queue, and ordering | 15 | 0 |
| Append; swap; publication and answer | 9; 8; 4 | 2 each |
| **The bucket,** with the wait for the next object | 201 | 100 |
| Parsing, verification, signing and wakeups (750e67a) | 2 | 0.2 |
| **Sum** | **272** | **108** |

The machines computed for 11% of the time, spent 16% in the kernel and the tunnels, lost 8% to the host and idled for 64%. The nodes used 28 cores, of which idling takes 9. The median, 90% and busiest node used 0.007, 0.03 and 0.62 cores;
the last was the sequencer, with 376 MiB. So receipts wait for the bucket, and the cluster's size adds only the forwarding interval and the remote lookup. The eight submit nodes that one client observed had mean latencies within 3% of their median.

| A failover at 4a805b4, s | Measured | Limit |
|---|---|---|
| Detection, from the successor's log | 0.47 after a kill; 0.51 and 0.59 after a pause | 0.25; 0.4 |
| The takeover, with its search of the ring | 0.45 to 0.51 | 0.2 |
| The append of about 30,000 held entries, in two of the faults | 0.25, 0.35 | 0.01 |
| Their objects in the bucket | 0.1 to 0.33 | 0.1 |

The machines idled for 59% of the three seconds after a kill. The loss is the submissions from the last moments before the fault, which were still held at their deadline.

## The load, with every role

**This layout carries the load, but not reliably, and a failover can start a series of takeovers.**

| Commit | Result |
|---|---|
| 750e67a | Writes nearly stopped for the 40 s after a kill, and for all of a second run. The cause was the bucket's descriptors: see below. |
| 4a805b4 | **38 of 76 s were lost,** in 15 takeovers for 4 faults. Two calm periods of 10 and 12 s served the load at a p50 of 405 and 373 ms, and a p99 of 641 and 592. All 986,814 receipts were verified. |
| 57a79c0 | 41.9 s were lost, 6.4 of them before the first fault, in 15 takeovers. All 888,320 receipts were verified. The mean steal was 10%. |
| 57a79c0+, on the same machines, and before that run | **11.4 s were lost,** in 5 takeovers: 8.7 and 0.91 s for the kills, 1.12 and 0.66 s for the pauses. Without a fault, p50 was 397 ms and p99 667. All 1,729,882 receipts were verified. The mean steal was 9%. |

In a calm period of 4a805b4, the nodes used 52 cores, and the sequencer 1.3 with 760 MiB. The machines idled for 48%. Each node forwards ten times a second, so the sequencer gets about 9,000 calls of two or three entries. The clients opened about 10,000 TLS connections a second in the first run, because
an instance keeps only one idle connection to each of its 125 nodes; a balancer would have pooled them.

## Bugs

### `init` refused default roles

The first attempt failed before any node ran. Every node without `roles` got the lock role, of which at most seven may exist, so with the embedded lock no file of over seven hosts could have default roles.
Following the error's advice, to set roles on the others, failed too from 69 nodes on: those used up [the 64 hosts with log keys](generated-deployment.md#at-most-64-hosts-with-log-keys), and the five remaining nodes lost the lock role with their keys.
The lock's hosts are now chosen like those with keys, and independently of them. So 1,000 nodes with default roles are 5 with every role, 59 without the lock, and 936 with `storage` and `read`.

### A new cluster's proof of absence took 31 s

A proof asked 32 nodes a second, because once every node ran its own. A node needs one that starts after its request, so it could wait for 62 s. The lock nodes, which now run them for all, omit the interval.
The 31 s are from `TestOnlyLockNodesProveAbsenceWithoutIntervals`; the old code did not run on the machines.

### Every sequencer node kept 18 connections to the bucket

They save a takeover its handshakes, but only the five standbys take over. With every role, the bucket's server reached its limit of 20,000 descriptors two seconds after the start, so a new sequencer's requests timed out. A real service would have
charged for 1,200 GETs a second, or 77 with default roles. Only standbys keep them now, and the server logged no error in the later runs.

### Submissions delayed the sequencer's own events

An execution trace of a new sequencer showed why the standbys deposed each other. Each link's goroutine waited for the sequencer's one mutex, up to 960 at once, and timers and the answers of members and of the lock waited behind them, **for up to 250 ms**.
Submissions that fill a batch hold the mutex for 30 ms, and its holder was also preempted for up to 31 ms. A swap that seems to take over 150 ms stops the heartbeats. The member that was traced had no delay over 26 ms.
The successor's 1,000 handshakes took 0.85 s of processor time, and delayed runnable goroutines by up to 160 ms. Timers that were late by 25 to 137 ms also made sequencers hand their shard over.

Submissions now queue on a second mutex, so that only one waits for the first. The last two rows above are its gain by itself, from one run each.

## What stands in the way

1. **With default roles, a failover takes about as long as a CA waits.** Detection, the search of the ring and the backlog's commit follow each other, and each takes about 0.5 s. None of them grows with the number of nodes.
2. **With every role, a successor's first second is still overloaded.** After the first kill, a standby deposed the successor 0.7 s after its takeover, and the losses went on for 7 s after writes had resumed. No node had a link to that successor yet,
   so its handshakes are the suspected cause. Links to all standbys in advance, or a limit on concurrent handshakes, were not tried. No deterministic test reproduces it: the simulation has no processor time.
3. **A slow lock node probably delays the start of all nodes in its queue.**
4. Not run: 1,000 separate machines, sites, an asynchronous mirror, 40 monitors, several busy shards, and the start of [700 nodes on 14 cores](mass-start.md#failures) again.

## Wrong guesses

- **The start would be the hard part.** It met the goal at the first attempt. Both collapses were in failovers.
- **The tunnels would limit the sequencer.** Its machine's tunnel used 0.5 to 0.75 cores.
