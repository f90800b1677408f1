# One journal for all shards

## Problem

Each shard had its own WAL file, so a round of 8 shards cost a member 8 writes and 8 fsyncs, and held each shard's lock during its fsync.
A start read and hashed every unsealed entry: 0.6 GB on average at peak. With a tail of 1.5 GB in the page cache, writes resumed 2.5 s after a restart.

## Options

| Option | Result |
|---|---|
| Files per shard, fsynced in parallel | Measured below: 2.8 times the CPU time and 1.5 times the disk bytes. |
| A short shared journal in front of lazily synced files per shard | Not built. It needs no garbage collection, but writes every entry twice. |
| One shared log, whose collector appends live entries to it again | Not built. A quiet shard's entries would be copied again and again, and the migration would have to copy all tails. |
| **A shared journal that holds the entries, and snapshots per shard that index them** | Chosen. An entry is copied to its shard only if it outlives three quarters of its file. The snapshots are records in the files of format 1, so the migration is an ordinary start. |

Not tried: reusing journal files, so that an fsync changes no metadata, and `O_DIRECT`.

## Rules that the design needed

- **A batch is one checksummed record.** With a checksum per request, a power loss could keep a later page and lose an earlier one. That looks
  like damage, and all members of a cluster would become suspect at once.
- **Requests build on the queued state, and reports show the durable one.** That lets rounds overlap without a poll revealing anything that a power loss could undo.
- **A snapshot protects the files of queued and staged entries too**, because the records after it may refer to them.
- **A shard that is no longer configured takes its entries out of the journal at the next start.** Otherwise one start with a wrong configuration file would delete acknowledged entries.
- **A shard's file is full by its growth since its first record.** A limit on its length would repeat the fault of the [issuers](issuer-store.md) once a snapshot exceeds it.

The costs: one damaged journal file can make all shards of a node stale, which is still one stale disk. A tile's entries are spread over one
extent per round, as before, but no longer adjacent on the disk. The journal takes up to four times the space of the unsealed entries.

## Measurements

A 32-core virtual machine with ext4, at a load average of about 28 from other jobs.

`go test -run - -bench Round -benchtime 1500x ./internal/commit/replica`, three alternating runs. A round has 24 entries of 2.2 KB over 8 shards, which is 52 KB. The
CPU time includes building the requests. "Per shard" is the same code with a journal for each shard.

| | CPU per round | Latency | Disk bytes per round |
|---|---|---|---|
| Per shard | 3,680; 3,707; 3,407 µs | 3.6; 2.8; 2.1 ms | 86 KB |
| Shared | 1,293; 1,293; 1,280 µs | 1.4; 1.3; 1.2 ms | 59 KB |

The reference workload at 3,000/s, commit 7e9880b against its parent, three alternating runs of 16 s. No segment is sealed in that time, so no entry is copied, and
the receipts were not verified.

| | Cores of five nodes | Disk MB/s | p50 | p99 |
|---|---|---|---|---|
| Parent | 3.80; 4.27; 4.62 | 45.5; 40.6; 40.0 | 29; 47; 96 ms | 250; 282; 222 ms |
| Shared journal | 3.90; 4.03; 4.54 | 38.0; 37.5; 37.5 | 18; 22; 29 ms | 40; 50; 100 ms |

The parent fsynced the shards of a round one after another, which explains its latency. The CPU time does not differ beyond the noise.

`-bench Open`: opening 8 shards with 262,000 unsealed entries, a nearly full journal file to replay and an empty page cache takes 141 ms.

## Pebble

The server used only the interface of Pebble's `vfs`. It now has its own, and tests adapt Pebble's file systems to it. The binary shrank from 59.8 to 56.6 MB.
