# Segments and keys from the bucket

**Problem.** After a restore of every disk, or on empty machines, the write set takes its tail and the segment roots from the bucket. The shard then has sealed segments that no node holds, and
an old or empty index. Their reads failed, every node stayed `recovering`, and the index retried for good, so no submission got a receipt.

## Design

One rule: **the bucket is the last source of a segment.** It is the last stage of the search that every read of a tile or of keys already makes. The index, the rebuild of a damaged segment and every endpoint
use that search, so none of them has code for a restore.

| Question | Choice | Alternatives |
|---|---|---|
| What the bucket holds for the index | The archived segment file of [old data tiles](old-tiles-in-the-bucket.md), read by ranges | A format with only keys and digests saves the hashes, 32 of about 560 bytes per entry. It needs a second parser, and a shard with `local_copies: 0` could not be restored by one download for each segment. An object for each partition takes 16 PUTs. |
| What authenticates it | The root in its header, and its checksums | A key cannot be checked against a leaf hash without the entry. A MAC needs a secret that survives the loss of every machine, and storage nodes have no log key. A writer of the bucket can therefore forge keys, which gives a second entry but no fork. |
| Who uploads | The first holder at once. All holders check later, in random order. | The sequencer would move 6.7 MB/s more at 100,000/s. One chosen holder needs a successor, and the catalog lists a new segment only after seconds. |
| A missing object | Derived from the data tiles, and uploaded | Waiting for the repair makes receipts depend on free disk space. A cache alone would read the tiles for each of 16 partitions once a bucket has many such segments. |
| Who rebuilds | Each node presumes the loss, as before. It starts with the segments for which it ranks first, and skips one that another node reports as in progress. | The coordinator plans only segments that have a source, and the nodes' own recovery would have raced with it. |
| Three copies | One download, and two transfers between nodes | Installing the object everywhere and restoring its data tiles needs less code, but downloads the log three times. |
| When to ask the bucket | Once every live node has failed | A fixed hedge delay would send the reads of an overloaded cluster to the bucket, through the same nodes. |
| The node's state | `serving` if the bucket's checkpoint covers its losses, until a rebuild finds damage there | `recovering` would block every `apply` for the days that a large repair takes. |

A node used to assess its losses only at its start. On empty machines that is before the shard exists. It now repeats the assessment, for sealed segments only, when its WAL has skipped segments that it did not trim, and when it has read one from the bucket.
The first covers the members. The second covers every node that builds a partition, so up to 80 nodes share the repair. Polling the sealed size on every node would cost a survey for each new segment.

## Results

`BenchmarkRestoreFromBucket` has real storage nodes, the real S3 client, and a service in the same process whose latency is log-normal, with a median of 100 ms and a p99 of 400 ms. Everything shares three cores; steal was 0.2%.
The index has minimal entries, which do not affect the keys. The other rows have real ones. Each change was measured once, in this order, and the last column three times.

| Entries/s | First version | 128 readers, and concurrent small builds | Prefetch 64 tiles instead of 32 | Two rebuilds for each node | A rebuild is announced before its check |
|---|---|---|---|---|---|
| Index of 256 segments, one node, beside its repair | 1.38 M | 2.26 M | | | 2.62, 2.59, 2.64 M |
| Index of 16 segments | 0.22 M | 1.46 M | | | |
| Index of 8 segments without objects | 56,000 | | 114,000 | | 116,000, 120,000, 118,000 |
| Repair of 12 segments on three nodes | 57,000 | | 97,000 | 103,000 | 133,000, 130,000, 133,000 |

The index waits for the bucket: it takes 0.5 µs of CPU time for each entry, and 128 requests of 4,096 keys in a mean of 120 ms allow 4.4 million a second. The rest is each batch's slowest request, and its write.
Sixteen small builds in turn had each waited for their slowest request. The repair computes: 19 µs for each entry, over three copies, is 2.5 of the 3 cores. With two rebuilds for each node, a sixth
of the downloads were repeated by a second node, until the announcement came first.

Four real processes, versitygw and the same latency then shared three cores. All lost their 48 segments of minimal entries and their index. The times are from the start, in seconds.

| | First read of a lost tile | Receipts from every node | All `ready` |
|---|---|---|---|
| Repair beside the index | 1.6, 1.4 | 7.2, 7.0 | 20, 19 |
| Repair waits while the index reads the bucket | 1.2, 1.9, 1.5, 1.3, 1.8, 2.1 | 5.6, 9.0, 4.5, 5.1, 4.2, 5.9 | 22, 25, 21, 21, 22, 22 |
| The same, with one node paused after 1 s | 11.9 | 15.6 | 35 |

A node without receipts throttles nothing, so the scheduler gave the index no precedence. The 9.0 s is unexplained. `fsck` passed after the paused run of the version before the last.

## Wrong guesses

- **Calls to a silent node would fail at once after its connection had timed out,** so the bucket could follow the whole search. With one paused node, no lost tile was readable for the 30 s that the run waited. The search now ends with the live nodes.
- The same mistake remained in the check for a damaged copy, which precedes each rebuild. The paused run then took 78 and 95 s instead of 35.
- A cluster without a mirror made three more calls for each failed read. A node's refusal now says whether it has one.

## What remains

- A silent node blocks these reads and the index until it is marked `down`.
- Only the header of an object is scrubbed. A damaged key block costs one segment's data tiles at the next rebuild of the index, and a damaged digest leaves its tile's chains to gzip's checksum.
- A rebuilt segment's keys are not compared with the object from which the index was built.
- A precertificate that is not canonical DER still needs the data tile of its re-encoding, and so the bucket. A local answer needs a digest of each precertificate, which is a new segment format.
- Nothing was measured above 17 million entries, with many nodes, or against a remote service. The upload's cost at the peak was not measured; a digest takes about 5 µs for each entry, once.
