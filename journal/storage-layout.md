# Storage layout

## Problem

One file per tile is 7.8 million files per billion entries, and 62 million for 8 shards. Listing them at start, copying
them to a new disk and accounting for them across nodes all scale with that number. The budget is 120 bytes per entry
above the gzip tiles; the deduplication index may take 50, which leaves 70. The index must be rebuildable, one key
range at a time, without reading entries.

## Decision

One immutable file per 65,536 entries, which is one full level 1 tile. Its root is one hash of a level 2 tile, so a file
is authenticated with a single 32-byte value from the write set.

## Keys: the first layout did not fit

Hash tiles take 32.1 bytes per entry and the header 0.1. The sizes below are calculated; the chosen row is also
measured (461.3 bytes per real entry, 394 of them gzip) and bounded by a test.

| Layout | Bytes per entry | Reading 1/64 of the key space |
|---|---|---|
| Index order: key 32, timestamp 8 | 72.2 | all 2.6 MB |
| Key order: key 32, position 2, timestamp 8 | 74.2 | 43 kB |
| 256 blocks by first byte: key 31, position 2; one block of varint timestamp deltas | about 66.2 | 34 kB, plus all 65 kB of timestamps |
| **256 blocks by first byte: key 31, position 2, timestamp delta of the smallest width that fits** | **67.2 at peak rate, 68.2 at the daily mean** | **36 kB** |
| No level 0 tiles (recompute them from data tiles) | 35.2 | 36 kB |

The last row makes every inclusion proof of a duplicate decompress and hash a data tile (about 1 ms at the measured
3.9 µs per entry) instead of reading 8 kB. Truncated keys were not considered: a rebuilt index needs all 32 bytes.
Deltas are from the lowest timestamp, not the first, because an imported log may have them in any order.

## Smaller decisions

- **Header first, at a fixed size.** A trailer would allow streaming output, but truncation, a common form of damage,
  would destroy the table and with it every tile. With the header first, a truncated file still serves its prefix, and
  three differently damaged copies can be merged.
- **The version has its own checksum.** Otherwise a flipped bit in the version looks like a newer format, which must be
  left untouched, and the copy would never be repaired.
- **CRC-32C per tile, in addition to the Merkle root.** Leaf hashes cover neither the precertificate nor the chain, and
  checking a gzip tile against its hashes means decompressing it on every read.
- **No cache of open files or headers.** Every read opens the file and checks the 6 kB header. A local read of a 100 kB
  tile takes 0.12 ms in all (shared machine), or 2 million entries/s on one thread. A cache would need invalidation
  when a copy is replaced, and would keep serving a deleted file without noticing the loss.
- **The inventory is the directory listing.** No local manifest can disagree with the files. Start with 122,072 files
  takes 0.48 s, of which 0.3 s is deliberate scrubbing. One process with three such nodes and etcd had a 29 MB heap.
  A cold directory cache was not measured.
- **fsync every 4 MB while writing**, so that 30 MB of dirty pages never queue ahead of a WAL fsync. Reasoned, not
  measured.

## A wrong guess

A remote read of a 100 kB tile took 1.17 to 1.27 ms, and the profile showed 7% in `memclr`. Guess: gRPC's buffer pool
has no tier near the size of a tile. Power-of-two tiers gave 1.14 to 1.24 ms (three alternating runs, shared machine)
and 22% fewer allocated bytes: within the noise, so the default pool stays. The rest is system calls, TLS and copies.

## Which replica counts as slow

Marking every replica that takes over 50 ms failed under the race detector on a busy machine: the healthy replicas were
marked too, and 62 of 200 reads went to a stalled one. Marking only the loser of a hedge gave 43 of 200, because a
fixed delay hedges nearly every read once the machine is slow. The delay is now four times the mean latency, and slow
replicas are ordered by their number of consecutive losses. The test's limit of 20 is unchanged.
