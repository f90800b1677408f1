# Issuers on disk, and copies that survive a takeover

## Problem

A member kept every issuer in memory, and wrote all of them into the snapshot that starts each WAL file. A file was replaced
once it exceeded 64 MiB. With more than 64 MiB of issuers, every append therefore replaced the file, for good: 20 ordinary
submissions made a member write 1.4 GB. Any CA with an accepted root can issue that many intermediates.

Four more limits counted entries but not issuers, or nothing at all:

| Limit | Effect |
|---|---|
| A chunk of a copy | With 100 issuers of 180 KB it exceeded the transport's 16 MiB, and an emptied member never caught up. |
| A batch, and the sequencer's queue | By reading: the same for an append. |
| The set of issuers that a term had sent | It grew for the length of the term. |
| The WAL file during a copy | It was replaced only after a head, so it grew to the length of all attempts, and was read whole at the next start. |

A fence also discarded the staged entries. With a tail of 146 MiB and continuous moves of the shard, an emptied member was not ready after 143 takeovers.

## Options for the store

Only the last was built. The costs of the others are calculated.

| Option | Cost |
|---|---|
| A limit on the number of issuers | One CA would use it up for all. A limit per root needs policy, and a root has many customers. |
| One file per issuer | An fsync and an inode each. One CA can cause 3,000 a second. |
| A data file, with fingerprints and offsets in memory | About 60 bytes per issuer: 650 MB after an hour at that rate. |
| A data file, with an index rebuilt at each start | A start reads all issuers: 720 MB in the test below. |
| bbolt, which etcd already links | It maps real files, so the simulation could not run the member. |
| **A data file and a series of hash tables on disk** | Chosen. Each table is 8 times the last, so nothing is ever rehashed, and a miss among 9 million issuers takes 7 reads. |

A new issuer becomes durable in the WAL record of its first entry, and is appended to the data file before that WAL file is
removed. So its bytes reach the disk twice, and never again. Writing it straight to the data file would add a second fsync to the commits
of every CA while one of them floods.

The index is derived data. A bad slot or a short file rebuilds it, so a torn write there does not make the disk stale.

## Resuming a copy

Each chunk states the size that its source knows to be committed. A fence keeps that prefix of the staged entries, because every later
epoch shares it, and reports its end and the position in the source's issuers. The source is still not trusted: the head is verified
against all of it. Keeping the whole staged tail was rejected, since one uncommitted entry at its end would void all of it.

Staged entries are not replayed. The record with the head lists their extents instead, so files can be replaced during a copy.

## Measurements

Three nodes on a 32-core machine that other jobs were using. One run each.

`go test ./e2e -run 'DistinctIssuers|CatchUpResumes' -v -scale N`:

| Input | N | Before | An emptied member is ready after | Peak memory of a node |
|---|---|---|---|---|
| 400 issuers of 180 KB | 1 | 70 MB written per append | 1.4 s | 312 MiB |
| 4,000 of them | 10 | | 13 to 17 s | 362 MiB |
| 53,000 issuers of 1.3 KB | 10 | 75 MB written per append | 3.9 to 4.2 s | 428 MiB |
| 530,000 of them | 100 | | Not within the test's 30 s, at a load average of 117. The log showed no error. | Not measured |
| A tail of 146 MiB, with continuous takeovers | 1 | Not ready after 30 s | 2.3 s; 14 takeovers; 149 MiB written | 260 MiB |
| A tail of 1,464 MiB | 10 | | 16 s; 111 takeovers; 1,494 MiB written | 315 MiB |

3,000 ordinary submissions/s for 25 s, beside a CA that sends 50 new issuers of 180 KB a second:

| | Lost issuance of the ordinary submissions | Their p99 | Peak memory |
|---|---|---|---|
| Before | 18.7 s | 12,400 ms | 1,427 MiB |
| After | 0 | 266 ms | 540 MiB |
| With the [shared journal](shared-journal.md), which stores issuers in the background, and later changes elsewhere | 0 | 98 ms | 336 MiB |

[A later check](resource-bounds-check.md) completed the run with 530,000 issuers, and moved those of an import out of the lock.

## Fault runs

Before the shared journal, 16 disk faults at 200/s with 30% new issuers of 20 KB passed.

With it, `tilelog-harness faults --count 30 --shards 4 --rate 600 --new-issuer-share 0.1 --issuer-padding 20000 --large-leaf-share 0.02` **failed** in round 11: a
replaced node was not ready within 30 s. It had about 0.8 GB to copy, by calculation, and only the first of the four shards had finished, after 14 s. The sequencer relays one chunk
at a time, and the load average was about 30. On a quieter machine without traffic, the same code copies 292 MiB in 3.6 s.

The sequencer now reads the next chunk while the member stores the previous one. Copying 720 MB of issuers then took 4.2 to 4.7 s instead of 5.3 to 8.0 s
(nine copies each, alternating, on 32 cores; the quietest run without the change took 5.3 s each time). **Wrong guess:** reading ahead always seemed harmless, but it doubled
the rate of a copy that slow commits should pace, which a simulation test caught. It now applies only to a long copy that is not paced.

With that, the command passed all 30 rounds with `--fsck=false`, at a load average of 30. With `fsck` it passed 25 rounds, among them round 11 at about 1.4 GB, and was stopped after 20 minutes:
the check after each round reads all the data while the load adds 6 MB a second, so each round is longer than the last. A copy runs at about 160 MB/s on a quiet
machine, so the harness's fixed limit of 30 s must fail from about 5 GB on.

## Damage that only the first flush found

One of 15,000 further seeds of `TestRandomFaults` (3013649) failed: a member did not start. Its replay read no damaged issuer, but the flush in its first snapshot
rebuilt the index and met one. Only errors of the replay led to replacing the directory. The replay now ends with that flush.
