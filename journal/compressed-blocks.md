# Compressed blocks from the submit node to the WAL

## Problem

In f6fdc95 the sequencer marshalled and compressed each batch once per member, under its mutex, and the members stored it uncompressed. One shard
carried 36,000 entries/s on the machines of the first measurement, and 73,000 to 78,000 on those below. A member wrote 2,450 to 3,250 bytes per entry, and kept 820.

## Method

`commitbench` runs three nodes and its client on 6 cores of one AMD EPYC (Zen 5) virtual machine. The client keeps 128 requests of 128 real entries (1,590 bytes) in
flight. The nodes fsync, seal and index, and their CPU time includes that. Results are counted, not verified; the fault runs at the end were verified.
**The host was heavily contended** (load average 25 to 55 on 32 cores, and one shared disk), so equal builds differ by up to a quarter. Steal was under 2% of the 6 cores.

## Options

| Option | Result |
|---|---|
| Compress each batch once on the sequencer, outside the mutex | Not built. The sequencer would still decompress the submissions, compress them again, and keep both forms. |
| **The submit node compresses; the sequencer fills in a header** | Chosen. A submitted entry has index and timestamp zero, and they are the only bytes that the sequencer changes. A block's header carries them, and decompression applies them. |
| Keep the uncompressed entries from parsing until the batch is cut | Not built. It saves one decompression of 0.3 µs, but a queued entry would take 2,000 bytes instead of 460. |
| Hash outside the mutex | Not built. The head must be current after a cut, and the timestamp is in the first block of every leaf hash. The whole cut now takes 1.5 µs of CPU time per entry, partly in parallel. |
| Sign checkpoints outside the mutex | Not built. It is one signature per shard and round, 0.8% of the CPU time at 3,000/s, and would move invariant I2 out of the simulated machine. |

A block with a duplicate or a refused entry is compressed again without it, under the mutex. Members and clients learn from responses whether a peer accepts blocks,
so a cluster upgrades one node at a time. While any member does not, batches are limited by their uncompressed length. An upgraded node cannot be reverted.

## Each change by itself

Each row is the final build with one change removed. Three alternating runs of 8 s each; all builds but f6fdc95 include the faster sealing and index of the same day.

| Build | Thousand entries/s | CPU µs per entry, all nodes | Disk bytes per entry and member |
|---|---|---|---|
| f6fdc95 | 78, 73, 78 | 59.8, 60.1, 60.9 | 2,440 to 2,520 |
| **All changes** | 180, 171, 117 | 27.5, 28.7, 30.6 | 1,120 to 1,140 |
| Appends and the WAL uncompressed (the sequencer decompresses once per member) | 104, 98, 66 | 44.9, 44.4, 44.4 | 2,370 |
| Without [vector lanes](multihash.md), in sealing too | 144, 171, 143 | 33.6, 29.2, 34.0 | |
| A whole snapshot after each sealed segment | 181, 185, 182 | 26.2, 26.8, 26.9 | 1,300 to 1,350 |
| Hashing on one goroutine | 183, 172, 189 | 25.8, 27.4, 25.7 | |
| Sending on the event's goroutine, after the mutex | 202, 176, 158 | 24.0, 28.0, 29.3 | |

- Only the blocks, the lanes and the snapshots' bytes exceed the noise. In the run of 117,000/s the nodes were idle for a quarter more of the time, probably behind the shared disk.
- **Parallel hashing and the sender goroutines gained nothing measurable**, here or at 70,000/s (append phase 3.8 to 5.3 ms with both, 4.1 to 10.4 and 3.6 to 16.9 without one). They stay because they remove a limit of one core
  that these cores do not reach: about 2 µs per entry on a member, and by the earlier measurement three times that on older processors. That gain is reasoned, not measured.
- Pooled link buffers were not measured alone. The guess that keeping a large buffer per link suffices was wrong: one small message freed it, and regrowing it allocated 2,900 bytes per entry, now none.
- The deduplication window is an array with a hash table of 4-byte slots, about 50 bytes per key, because it now holds up to 800,000 keys. It was not timed against the former map. It costs 0.3 µs per entry, in cache misses.

## Where the time goes

In a profile at 165,000/s, the commit path took 13.5 µs per entry over the sequencer and the three members, sealing and the index 13.1, and gRPC, mostly segments, 1.5.

| Commit path, µs per entry | |
|---|---|
| Leaf hashes and keys, four times each | 2.9 |
| System calls: sockets and the page cache | 1.8 |
| Decompression, five times | 1.7 |
| Copying and clearing memory | 1.3 |
| CRCs | 1.1 |
| Snapshots | 1.0, partly counted above |
| Inner nodes of the tree | 0.8 |
| TLS | 0.6 |

The mean time at the sequencer, in ms, from `tilelog_commit_phase_seconds`:

| Load | parse | mutex | queue | sequence | append | swap | publish | respond |
|---|---|---|---|---|---|---|---|---|
| 110,000/s | 0.1 | 0.2 | 6.3 | 2.5 | 8.7 | 3.9 | 1.2 | 0.3 |
| Saturated, 165,000/s | 0.2 | 0.2 | 8.4 | 10.4 | 33.0 | 17.5 | 3.1 | 1.8 |

The goal of 200,000/s was reached in one run only. The 6 cores are the limit: the nodes used 4.9 of them, and the client most of the rest. On 9 cores, one run of 12 s gave 218,000/s at 26.8 µs, with 7 unsealed segments at its end.

## Limits as rate × time

Limits count compressed bytes, so the same memory lasts about four times as long. A full batch waits for no round. The window holds 3 s of keys, and a takeover loads 1 s, up to 65,536 keys.
A catch-up copies blocks, up to four times as many entries per chunk (three in the runs below). It can still [be slower than the log](bug-catch-up-slower-than-log.md).

| Fault, one run each | Result |
|---|---|
| A member pauses for 3 s at 70,000/s | It held the recent entries after 4.6 s with uncompressed chunks, and after 3.0 s with blocks. |
| A member pauses for 3 s; 8 s, at 110,000/s | After 3.1 s; 6.7 s. Nothing was refused. A later run of the first, with four pages per chunk, took 4.9 s. |
| The sequencer pauses for 3 s at 100,000/s | The client, which does not retry, lost 0.5 s of entries. The former sequencer caught up after 2.1 s. |

On twenty 4-core machines, with the whole request path, the sequencer's link was the limit at 87,000/s. There it is no member, so it sends three copies of 740 bytes, and the append phase took 136 ms.
Forwarding between members would remove that; it is not built.

Not done: nothing slows commits when sealing falls behind. At saturation, 3 to 6 segments were unsealed after 10 s, and 11 before sealing became faster.
A cold start that only witnesses can confirm still allows them a lag of 8,192 entries, so after a power cut at a high rate it needs `tilelog recover`.

## 3,000/s over 8 shards

The goal of half the CPU time was missed. Five nodes with 40 monitors took 2.12, 2.08 and 2.53 cores against f6fdc95's 2.60, 2.51 and 2.73, with all changes of that day. The p99 was 37 to 66 ms against 87 to 100, on the contended host.

| Percent in `perf`, kernel included | |
|---|---|
| Go's scheduler and its monitor thread; stack growth; collection | 16; 3; 2 |
| etcd | 12 |
| HTTP; verification; signing receipts; the rest of the request path | 9; 7; 5; 7 |
| Members: applying, the WAL, responding | 12 |
| Links, the submit client, sending | 10 |
| The sequencer's machine, with checkpoint signatures | 7 |
| Reads | 8 |

No function of the commit path exceeds 3%. It is a cost per round, in cold caches, and only fewer rounds would lower it much. Rounds of 20 ms instead of 14 gave 2.67, 1.66 and 2.12 cores, which this host cannot tell from noise.

## Found on the way

- A renewed term refused its last requests if its successor published first, although that checkpoint covered them. The clients retried. A changed schedule in `TestMemberReturnRefusesNoSubmissionAndReadsNoKeys` showed it. They are now answered.
- The expected failure of [the distant failover](bug-distant-failover-slow.md) stopped failing, at 1.50 s against a limit of 1.52, although nothing had fixed it. With f6fdc95 the same scenario takes 1.2 to 1.6 s, depending on the phase of the polls.
  The test now takes the worst of five phases and two delays.
- `tilelog-harness faults --rate 8000 --shards 1 --count 10` passed with seed 1, with 947,265 verified receipts, after [a fix to the harness](bug-fault-runs-fail-fsck.md).
  Seed 3 passed on five nodes at 4,000/s with 8 disk and process faults, and 315,098 verified receipts. Seed 2 passed 9 of its 11 rounds before an outside timeout ended it, so its history was not verified.

## The split of `term`

`term` had 43 fields and 120 methods. It keeps the epoch, the heads and the renewal, and has three parts: `takeover`, `committer` and `replicator`. Only `takeover` has the methods that wait.
The parts still reach each other's fields through the term, in about 120 lines. Passing values between them, as etcd's `Ready` does, was not attempted. All mutations still fail their tests.
