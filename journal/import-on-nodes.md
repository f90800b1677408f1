# Import and fsck on the storage nodes

## Problem

One process fetched, verified and compressed every imported entry, and read every entry again for `fsck`. More nodes made neither faster.

## Import

The command sends a node a segment's index and its root from the signed tree. The node reads the 256 data tiles, checks the precertificates, builds the file and
compares the root. It streams the issuers' fingerprints back, so the state in the lock and the cutover are unchanged. As in sealing, a second node recomputes
the hashes and keys from the file, and the third verifies checksums. Before, all three recomputed them, after the importer had.

| Question | Chosen | Not built |
|---|---|---|
| A source that only the operator can read | The node asks for each object over the same stream. The command refuses any path but that segment's data tiles and issuers. | Keeping the upload of finished files: two builders, and the operator's processor stays the limit. Sending bucket credentials to the nodes. |
| A URL that a node cannot read | A read of the checkpoint bounds the failure to 5 s, and that node is relayed to for 10 minutes. | An error that names `--relay`: it would break a documented command. |
| Naming a bad tile | A node only refuses. The command then reads the segment itself. | Structured errors from the node |
| The builder | The one of the segment's three nodes with the fewest builds | Always the first. That gave 77,000 entries/s on three nodes, against 108,000 and 116,000, but its run had four times the steal and an allocation per read was removed too. |

A node runs up to 32 builds, because a distant source keeps most of them waiting, but only as many compute as it has processors.

## fsck

Each holder already decompressed and hashed its whole copy, and the command then read one copy again, because a holder's report could have come from the file's header.
That pass now yields a summary: a hash of the entries seeded by a random challenge, the issuers, and the index's digests. Equal summaries from at least two hosts, with
the signed root, replace the second read, apart from one random tile. In any other case the command reads the segment as before, which also covers nodes of an earlier release.
The hash is XXH64, so it detects a faulty node and not two that collude. It covers the chain, so copies that differ there are now reported.

## Measurements

Each node and the command had one core, and the synthetic source three, on one machine with one disk that others used too. Real-size entries have 2,160 bytes.
The runs had 24 segments of those, or 64 of minimal entries. Rates are in thousands of entries per second, over the whole command, and include the index.

| | f6fdc95, 3 nodes | 6 nodes | Now, 3 nodes | 6 nodes |
|---|---|---|---|---|
| Import, real size | 49 | 46 | 108, 116 | 153, 127, 164 |
| `fsck`, real size | 61 | 63 | 122, 124 | 230, 204, 219 |
| Import, minimal | 335 | 351 | 473 | 780 |
| `fsck`, minimal | 500 | 490 | 1,001 | 1,586 |
| µs per real-size entry of an import: command; nodes | 13.6; 24.5 | 15.1; 31.2 | 0.2; 23 to 24 | 0.2 to 0.3; 26 to 32 |
| The same for `fsck` | 9.5; 17.4 | 10.9; 19.4 | 0.15; 23 to 24 | 0.15; 23 to 24 |

The whole machine's steal was up to 10 s in a run, and 14 s in the run of 127. A command with more cores was faster than these figures of f6fdc95.

**Twice the nodes gave 1.4 times the import and 1.8 times the `fsck`, not 2.** Six nodes computed for 71% of the best import, and three for 88%. Each of the six had
only four segments, all started at once, so transfers and fsyncs hardly overlapped with builds, and all wrote to one disk. Which of the two matters was not measured.
The command's cost allows about 5 million entries/s per core. The relay's speed was not measured.

| Share of a node's time | Compressing | Precertificates | Verifying a fetched copy | Reading the source or the file | Decompressing | Hashing |
|---|---|---|---|---|---|---|
| Import | 38% | 13% | 12% | 9% | | 9% |
| `fsck` | | 26% | | 19% | 27% | 12% |

All three holders check the precertificates, which is why the nodes' cost of `fsck` rose. Storing the source's gzip bytes would save the compression, but
a damaged copy is rebuilt from tiles of different copies, and the stored size would depend on the source.

Beside 2,000 submissions/s to another shard, on three nodes with nine segments, one run each:

| | f6fdc95 | Now |
|---|---|---|
| Receipt p99 before | 34 ms | 25 ms |
| During the import; its rate | 2,547 ms and 0.37 lost seconds; 28,000/s | 82 ms; 28,000/s |
| During `fsck`; its rate | 2,547 ms and 0.23 lost seconds; 44,000/s | 277 ms; 33,000/s |

The p99 still triples during an import, and is eleven times as high during `fsck`. The cause was not found. Sorting and digesting a segment's keys is one step without a wait for the scheduler.

## The synthetic source

Signing real certificates would have made the source slower than one node. `--real-size` instead repeats 251 RSA entries with the index in the serial number. They
exceed gzip's window, so they compress like distinct ones. Serving takes 2 to 3 µs per entry, and 0.4 to 1 µs per minimal one.
