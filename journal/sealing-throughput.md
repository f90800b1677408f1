# Sealing at 200,000 entries a second

## Problem

Sealing stopped at 68,000 to 77,000 entries/s on three machines, so the WAL grew at rates that the sequencer admits. A segment of 15 KB leaves took 70 s.
No processor was the limit. A segment needs about 2 s from its last entry to its trim, and the code allowed 4 at a time, 2 builds and 3 transfers of 48 MiB/s.
A transfer had 15 s whatever its size. The builder's own trim also waited for its slowest target.

## Method

All figures are from 3 cores of a 32-core AMD EPYC virtual machine with a load average of 30 to 45, where one binary varied by 40% between runs.
`BenchmarkSustainedSealing` has real disks, TLS and etcd. Its WAL is a generator, which costs about 3 µs per entry and is included.

## Limits

| Limit | Before | Now |
|---|---|---|
| Segments of a shard in progress | 4 | 32, which is 10 s at 200,000/s |
| Trim | One segment per poll, by its own job | The longest prefix that was confirmed within 3 s |
| The builder's polls | Stopped until every target had answered | Continue |
| Builds | 2 | Half of the cores, from 2 to 8 |
| Pacing | Always | Only while no other segment waits for the slot |
| Transfers | 3 of 48 MiB/s | 8, each at twice the rate at which its segment filled, and at least 48 MiB/s |
| Timeout | 15 s | 15 s and 1 s per 12 MiB |
| Poll interval | 200 ms, with a query of the write set | 300 ms and a third of the job's age, up to 1.5 s |

A window of 32 would rebuild 32 segments for ever during a lasting fault, so only the oldest 4 are attempted after two failures.

40 segments at 200,000/s; each cell lists all runs:

| | CPU µs per entry | Largest backlog, segments | From the last entry to the last trim, s |
|---|---|---|---|
| f6fdc95, 3 nodes | 20.2, 18.8, 20.4 | 19, 18, 18, and growing | 9.3, 8.0, 9.9 |
| 3 nodes | 13.2, 13.4 | 8, 8 | 2.1, 1.8 |
| 5 nodes | 13.4 | 9 | 2.1 |
| 20 nodes | 18.2 | 21, and growing | 5.2 |

The last row needs 3.6 cores and had 3 for all 20 nodes. At 110,000/s, 16 segments gave it a backlog of 4 to 6.

On real processes at 2,400 leaves of 15 KB a second, a segment of 1.1 GB had its second and third copy 12 and 23 s after the first, without a timeout.
At 60,000/s, a member that had been dead for 6 s had a current index 2 s after its start, and at most 4 unsealed segments.

## CPU

Consecutive runs of these variants showed only noise: the unchanged one took 15.3 to 21.7 µs. So all five ran at the same time on the same cores, with 20 nodes
each at 30,000/s, where idle costs inflate the total. Each row undoes one change.

| Variant | µs per entry, three runs | Gain of the change |
|---|---|---|
| All changes | 25.0, 22.6, 23.1 | |
| Every target verifies the entries | 28.5, 25.7, 26.3 | 3.1 to 3.4 |
| The builder stores a surplus copy, which repair removes | 26.0, 23.3, 24.0 | 0.7 to 0.9 |
| gRPC's default codec for received chunks | 25.3, 24.1, 24.0 | 0.3 to 1.5 |
| An fsync for each MiB, instead of `sync_file_range` | 25.7, 23.1, 23.2 | 0.1 to 0.7 |

Hashing a page's entries in vector lanes took a build from 4.4 to 4.8 µs to 3.9 to 4.2, and a verification from 2.3 to 2.4 µs to 1.8 to 1.9, in alternating runs.
Two changes were not measured alone: a page is compared with the WAL's checksum instead of being read twice, and a file is sent in messages of 1 MiB instead of one per block.

### One verifier

[sealing.md](sealing.md) has the receivers decompress a segment, so that a compressor bug or a bit flip in the builder cannot destroy entries. One receiver suffices for that.
It returns the hash of the file's header, which has every block's checksum. The others fetch its file, and skip the entries only if their header has that hash.
They still verify every checksum and the root, which is the evidence on which surplus copies were already deleted.

It also moves work off the write set: the builder sends once, the verifier is a member only if no other target is free, and the sequencer builds and verifies last.
So the sequencer, whose link is the limit on 20 machines, normally sends no segment. It still receives its share: rebalancing would otherwise bring it the same bytes later.
The cost is a second transfer in series, about 0.7 s, before the third copy exists. A verifier that stalls would delay all copies, so the others start after a third of its timeout.
A node of an earlier release returns no hash, and ignores one, so it causes full verification. With two of five nodes upgraded from f6fdc95 at 20,000/s, all 13 complete segments had three identical copies.

### Where the time goes now

`commitbench` on three nodes at 60,000/s, from the profiles of all nodes, at a load average of 42:

| Part | µs per entry |
|---|---|
| Building | 8.3 |
| – gzip, which takes 2.7 on an idle machine | 5.0 |
| – reading the WAL | 0.7 |
| Receiving twice, and verifying once | 3.1 |
| gRPC's transport and sending, the lock's traffic included | 2.3 |
| Three index insertions | 2.2 |
| **Sum** | **16** |

The aim was 15 µs with the lookup. Compression stands in the way.

## Not built

- **Building outside the write set.** A member would decompress its WAL and send 1,590 bytes per entry instead of 460, which by the figures above saves it less than half.
- **Reusing the tiles that were compressed for tailing monitors.** It would save gzip whenever monitors follow the log, but those tiles are spread over the relays, and
  nothing ties them to the WAL's checksum.
- **Taking the leaf hashes and keys from the WAL's index.** It saves 0.5 µs, and the builder would no longer notice entries that differ from the tree.
- **A DEFLATE encoder for tiles.** It might save 1 µs on an idle machine, by estimate, for a codec of our own on the durable path. Level 1 of the library saves 0.1 µs.
- **Direct I/O.** The sender, the verifier and the first monitors all read a new file from the page cache.

## Idle polls

Each shard had three nodes ask about its coordinator or read its catalog every 1.25 s, and each replica read the tail every 3 s. After 15 s without a change, two of
three polls are now omitted, and the tail is read every 6 s. Two idle clusters of five nodes and 64 shards ran at the same time for 75 s. The samples in the storage packages and their
handlers fell from 2.14 to 0.83 s, of which repair from 1.11 to 0.28 and the tail from 0.42 to 0.17. The rest of the nodes took 29 s, so the total hardly moved.
