# Adding and retiring shards without a restart

## Problem

Every component took its list of shards in its constructor, so a rollover restarted every node twice: once to add the next shard, and once to
retire the oldest. Each restart is presumed to be a rollback, so it costs a renewal of every shard, a new lock member and a verification of the whole disk.
A node is not `ready` during that verification, which takes hours on a large log. With an orchestrator, somebody also had to order the restarts.

## Result

The runbook's rollover (add, create, freeze, retire, `apply`, delete) on three nodes, with 500 submissions/s to another shard. All processes shared three cores,
and clients called the nodes directly, so a restart shows as transport errors. There was no mirror, and each record was verified. The runs alternated.

| | f6fdc95 | Now |
|---|---|---|
| Restarts | 6, 6, 6 | 0, 0, 0 |
| `apply` and `shard create` | 2.9, 2.6, 2.5 s | 1.2, 1.4, 1.4 s |
| The whole rollover | 6.0, 5.5, 5.4 s | 2.3, 2.2, 3.3 s |
| Attempts that failed | 239, 237, 209 | 0, 0, 0 |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| p99 latency | 158, 129, 102 ms | 80, 34, 43 ms |
| Steal, over all 32 cores of a busy machine | 10.2, 2.3, 1.3 s | 4.0, 1.4, 1.9 s |

Each `apply` now waits for one poll of the file, at most 1 s, whatever the number of nodes. `/ready`, polled every 5 ms on every node, never failed during a rollover.
A node is `serving` instead of `ready` for under a second after an addition, until it has proved that the shard is not created.

## Options

Only the chosen design was built; the others were rejected by reading the code.

| Option | Verdict |
|---|---|
| Build all components again inside the process | It is a restart without `exec`: a new boot ID, renewals, and refusals meanwhile. |
| One unit per shard, with its own replica, sequencer, index and handlers | Shards share the journal, rounds, polls, caches, semaphores and the pipeline, and that sharing is the speed. Each component would have been split in two. |
| One table for the node, which components watch | They would see a shard at the same moment, but each needs the one below it to be complete first. |
| **One table type, and one function that fixes the order** | Chosen. Each component keeps its state in a `table.Table`. A read is one atomic load, and an element's task ends with its removal. `node/shard_changes.go` adds from the WAL upward, and removes in reverse. |

`Table.Get` still returns a removed element. About 20 call sites index by shard in the middle of a request, and a download can outlast any drain, so each would
otherwise have needed an error path that no test reaches. The cost is that a removed shard's state, with its key, stays in memory until the next start.

## What depended on the file of the start

| Check | Now |
|---|---|
| The boot ID vouches that a member's state is no rollback | A shard is opened at most once in a boot, and at run time only without a directory. It starts empty and unrecovered. |
| The copy marker | It cannot tell whether a closed directory was replaced, which is the second reason for that rule. A shard that a copied boot adds is suspect. |
| Caches that are keyed by the shard's name | A name and a key each belong to one shard for a whole boot. |
| The proof that a shard is not created | A removed shard with a head or a promise refuses queries. Its empty report would count as evidence. |
| `shardcheck` | It learns of an addition last, once the other components report what they lack. A removal requires a new comparison. |
| Lost segments | The catalog's record is read for each log before it is first overwritten; that was one flag for all logs. |
| `LogIDPrefixes` | It is published before the index gets the shard. In the other order the node is assigned no partition, and forgets that it may have lost some. |
| Settings | Members propose those of the loaded file, so `freeze_at` and the range change without a restart. This replaced the task that only followed the revision. |
| The limit on a monitored mirror's lag | It asks the loaded file, again after each reload, because `monitoring_url` is a field of the shard. |
| Tombstones, `owner.json`, the MACs of `roots.json` | Checked or rewritten as in a start. |
| The journal's header listed the shards that refer to it | A shard that was added later would have lost its entries in a boot without it. Each snapshot already says whether it refers to the journal, so the list is gone. |

## Wrong guesses

- **A truncated file is invalid.** `shards` came last, so a prefix was often a valid file without the newest shard, or without its `freeze_at`. Waiting for two equal reads
  does not cover a writer that has stalled. `version` is required, and is now written last; a test tries every prefix. A file that is written by hand has no such protection for its settings.
- **A node may drop whatever its file has lost.** The first version did. A rolling restart stops at the first node that lacks a live shard, but an orchestrator gives
  a wrong file to all nodes at once, and the shard would then need restarts and a cold start. A node now drops only a shard that the lock shows as retired, forked or never created.
- **A new shard can wait as in a start.** All nodes would be `recovering` together until their first checks end. On a serving node those checks only delay `ready`; what they find still counts.
- **The removal can take `snapshotMutex` and then flush the journal.** A write that rotates the journal may wait for that mutex.

With the race detector, three clusters on three cores were overloaded, with latencies of up to 3 s and 5 or 6 refusals in one test. One at a time, they had none. The two tests that permit no refusal therefore run alone.

## Not measured

The removal copies the shard's entries out of the journal while other snapshots wait. That is at most its unsealed tail, and normally nothing for a shard that was frozen long before. The tests' tails are small.
