# Seal on one node and copy, or seal on each replica

## Problem

All write set members have a segment's entries in their WAL. Either each compresses them, or one does and the others
copy the file. Sealing counts towards CPU per receipt.

## Measurements

Both designs are in commit 3bafa25 (option `SealEverywhere`); the commit "Seal on one node and copy the segment" removes
the second. `BenchmarkSealing`, three alternating runs of three segments of real entries, three nodes in one process
with real TLS, fsync and etcd, on a lightly loaded shared machine. The WAL is a generator whose cost is included, once
per build.

| Design | CPU of all nodes, µs per entry | Publication to trim, s | Network bytes per entry |
|---|---|---|---|
| **Seal on one node and copy** | 35.1, 34.8, 37.0 | 1.62, 1.56, 1.58 | 923 |
| Seal on each replica | 43.3, 44.3, 45.5 | 1.21, 1.21, 1.19 | 0 |

In isolation, building takes 9.2 µs per entry and verifying a received copy 3.9 µs, which predicts 17 against 28. The
profile puts the rest in writes to the page cache, garbage collection and the transfer.

The guess was that copying would win by a third or more. It wins by 20%, and by less if the generator is
subtracted, because compression turned out to be cheap (see segment-compression.md).

## Decision

Seal on one node and copy. Besides the CPU time:

- Above three nodes most holders are not write set members, and repair copies files anyway. Sealing on each replica
  would be a second path for one cluster size.
- The receivers decompress what the builder compressed before any WAL is trimmed, so a compressor bug or a bit flip in
  the builder cannot destroy entries. Three builders would share the bug, and checking it would add 12 µs.

Skipping the receivers' verification would save 7.8 µs per entry, and was rejected for that reason.

There is no election. Members rank themselves by the same hash, and each waits 2 s longer than the one before. Two
builders at once waste 0.6 s of CPU and nothing else.

Since [sealing-throughput.md](sealing-throughput.md), only one receiver decompresses a new segment.
