# A mass start

**Problem.** [1,500 nodes with default roles did not start](small-machines.md#1500-nodes). The lock nodes paced the starts, but each node still made the same calls.

## Method

All nodes ran on one virtual machine with `GOMAXPROCS=1`, 8 empty shards and their data on tmpfs. The five lock nodes shared two cores, so 400 nodes load them
as 1,000 would load five cores. Fifteen nodes, with the standbys and the write set, shared two more, and the others ten. Twenty nodes created the shards and were killed; then all started at once.
An uncommitted interceptor counted the calls. The machine's other cores were busy with unrelated work, and steal was not recorded.

## Calls that the lock nodes receive, per node

"Before" is main at 9f6aac5, in 60 s of a start of 400 nodes that collapsed (see below), so it includes the retries. "After" is the first run of the next table.

| Caller | Before | After | Idle, per second |
|---|---|---|---|
| Lock records: recovery, searches for the write set, the shard check | 423 | 5.5 | 0.01 |
| Roots | 55 | 4.0 | 0.01, instead of 1 |
| Segment catalog | over 34 | 6.1 | 0.12 |
| Own record | 33 | 2.4 | 0 |
| Table polls | 27 | 17 | 0.28 |
| Announcements; checks of the lock after a failed probe | 11; 5.3 | 1.2; 2.6 | 0 |
| Connections | 5.4 | 4.5 | 0 |

Thirty nodes that started in 3 s, 25 of them with f6fdc95, read 60 lock records each.

## Changes

1. A poll of the table also returns the lock records and the roots' digest, which a lock node reads at most twice a second. They are hints: a search asks the members that they name,
   and the roots are read when the digest differs. Only lock nodes relay, and the roots keep their MACs, so no node gained authority.
2. `lock.SharedReader` reads all records in one transaction that starts after the call, one at a time. The proof of I9 still ends with such a read, and fails if the hint named another write set.
3. The proof that a shard is not created asks every storage node, so a new cluster connected all nodes to each other. A lock node now runs it once for all waiting callers.
   300 nodes without shards served after 8.9 s and were ready after 28.6 s. The old code was not run in that case.
4. Only lock nodes and a sequencer's transactions retry quickly. The shard check repeats its sample instead of opening eight new connections per retry. Links open only once the node serves.
5. The index's assignment skips hopeless candidates, and a record is decoded in one pass.

The changes were measured only together.

## Results

| 400 nodes, in the order of the runs | All ready, s | Lock nodes' CPU per node, ms | An ordinary node's CPU, ms | Live nodes marked down |
|---|---|---|---|---|
| New | 18.7 | 50 | 461 | 1 |
| f6fdc95; `init` of another cluster ran on the lock's cores for 23 s | 27 of 400 after 60 | 142 | 1,566 | 31 |
| f6fdc95 | 48.4 | 119 | 1,212 | 15 |
| New | 17.2 | 45 | 422 | 1 |
| f6fdc95 | 22.7 | 66 | 572 | 0 |
| New | 26.7 | 68 | 661 | 6 |

**The ranges overlap, and the last pair favors the old release.** The ordinary nodes' cores were nearly saturated in every run, so the times mostly measure those. Half of the nodes were ready within 2.5 s of the last.
The CPU times include the idle work until then. The counts of calls are the reliable result.

## Failures

- With the data on one shared disk, 400 nodes did not start, with or without changes 1 and 2: the lock's fsyncs took up to 1.2 s while its cores were 17 to 23% busy.
- 700 nodes on those 14 cores did not start either: 18 were ready after 70 s, before change 3. Each had 1.4% of a core, and idling takes half of that. Calls with a timeout of 1 s kept failing.
  A short CPU supply on the callers thus still sustains itself, and no pacer limits it now.

## Not built

| Option | Why not |
|---|---|
| A tree of relays | The lock nodes' two cores were about half idle. A second level adds a hop to every fresh read. |
| Relaying the list of shards | Its comparison needs f other hosts, not the lock, and already goes to random nodes. |
| `submit` and `sequencer` on at most 64 hosts by default | No default of `init` depends on the other nodes. Deleting one host would silently copy the log keys to another. |

## Mechanisms

Before: the table pacer with two queues and a bypass for standbys, a poll delay by core count, the hold on calls until the table arrives, and retry policies by role.
After: the same, since the review restored the pacer, with a poll delay that ignores the cores, and the shared reads. The code grew by about 280 lines, and only `pollDelayPerNode` was deleted.
The other constants per node protect the write set, the segment catalog or the node's own CPU, which the relay does not relieve.

## Review

The results above predate these changes, and no large start has run since.

| Finding | Change | Test |
|---|---|---|
| Caller and prover compared the largest f that they had seen, but a proof permits as many silent hosts as the prover's file says. A prover with `write_set_size: 5` thus made a stale node with 3 `ready` while both other members were silent. | Both nodes' files and heads must give the same f. | `TestProverWithALargerWriteSetInItsFileProvesNothing` |
| A lock node that reached the lock but not the storage nodes kept all of its callers from becoming `ready`. | The request after a failure goes to a random other lock node. | `TestProverThatCannotReachTheStorageNodesIsReplaced` |
| The values' read had half the timeout of the table's. While the lock took 0.5 to 1 s, a relay sent the same values for ever, so its callers missed changes of the roots. | The timeouts are equal. | `TestRelayReadsTheValuesOfASlowLock` |
| Nothing limited the rate of starts. | The table pacer is back, unchanged. | `TestStartsFollowTheLocksLatencyAndSignersDoNotWaitForOthers` |

The last one is an inference, not a reproduced collapse. In the runs above, the callers' saturated cores limited the rate, which separate machines would not. A start costs the lock nodes 45 to 68 ms, so 1,000 nodes
bring five cores about 10 s of work at once, against timeouts of 1 s. On machines, [no node started without the pacer, and 640 of 810 with it](small-machines.md#1500-nodes), at about twice that cost.
Five one-core lock nodes admit 1,000 nodes in 20 s or more. The pacer follows the lock's latency, so it would probably not have helped the 700 nodes, whose own cores were the limit.

## What remains

- The goal of 1,000 nodes in 60 s was [met later](thousand-nodes.md#starts).
- The lock nodes still accept 4.5 connections per node, where one would do. Clients that move to another member after a timeout are the suspected cause.
- Every starting node connects to each member of the write set, and queries it once per shard.
- A shared proof of absence asked 32 nodes a second, [until lock nodes omitted that interval](thousand-nodes.md#a-new-clusters-proof-of-absence-took-31-s).
