# Uploading tiles at 100,000 entries/s

**Problem.** The sequencer uploaded every tile, and reached about 21,000 entries/s at a latency of 100 ms with a p99 of 400 ms (33,000 with a constant latency). A [synchronous shard](mirror-commits.md) stops
when its tiles lag by a lap of the ring. Eight idle shards also made 41 million PUTs a month.

**Method.** `commitbench -nodes 5 -mirror MODE`, with real entries of 400 compressed bytes. Five nodes, the generator and an in-memory bucket without TLS shared 8 cores at 100,000/s, and 4 otherwise. The receipts were not verified.
The lag is the age of the oldest receipt that the bucket's checkpoint lacks, sampled from outside. Runs lasted 10 s after 3 s of warm-up, so they show no effect that takes minutes.

## Where the time went

The sequencer was not short of CPU time: it waited. 100,000 entries/s are 780 PUTs a second, which need 94 in flight, and it had 32. Each step of 65,536 entries also ended with its slowest PUT, a GET and the progress record's PUT.

CPU time for each entry, from one profile of an uploading node:

| Step | µs |
|---|---|
| Compress, which a relay does anyway while monitors read | 3.5 |
| Decompress what will be sent | 1.4 |
| Parse, hash the leaves, compute the root | 1.4 |
| MD5 | 0.45 |
| Sign and send two requests, and the rest | 2.1 |
| Sum on the uploaders | 8.9 |
| On the sequencer: one call for each 256 entries | 0.25 |

TLS was not measured; AES-GCM at 4 GB/s would add 0.1 µs. The leaves are now hashed in a batch, whose gain of at most 0.5 µs is below the noise of these runs. So 100,000/s cost 0.9 cores, and 40 MB/s:
too much for a sequencer that also sends the ring's objects, and little for each of four to eight others. The 2.8 µs of verification stay, because nothing else checks the bytes that become the last copy.

## Design

- **One call for a pair of tiles.** The sequencer sends the index, and the root of the 256 entries from its authenticated tree. The uploader derives the hash tile from the data tile, and compares the root. It needs no key, no checkpoint and no state,
  and a stale or foreign node cannot write another tree's tile. It returns the issuers' fingerprints, which the sequencer uploads once.
- **The uploaders are the relays,** in the same order, so in one zone each already has its tiles compressed. Each has 64 pairs in flight.
- **Steps grow to 524,288 entries,** so an upload that keeps up writes no progress record.
- **Rounds.** Once half of the uploaders have finished, the others get as much time again, and at least 1 s. What remains is divided among those that finished. The sequencer uploads only if none did, as beside nodes of an earlier release.

| Option | Verdict |
|---|---|
| More workers on the sequencer | Not built. It would end the waiting, but put 0.9 cores and a second copy of every entry on the busiest machine and link. |
| The sealer uploads its segment | Not built. At 46/s a segment takes 24 minutes, so a second path would remain. |
| `monitor.Hedge` for each call | Not built. Its delay is at most 1 s, so on a slow link every tile would be sent three times. Its verdicts cap a delay at 1 s and require four times the others', which a bucket's own 250 ms nearly reach. Hence the rounds, and their own exclusion of 15 s. |
| A pipeline that uploads full tiles continuously | Not built. It would save about 1 s of lag and smooth the bursts, but a checkpoint's swap would no longer follow all uploads that it vouches for, which is how a restore is noticed. |
| The scheduler's floor at 2 times the growth instead of 4 | Measured below, and not kept: the tiles protect the commits. |

## Results

At 100,000/s. Each cell lists every run. The host withheld under 2% of the processor time.

| Version | Tiles in the bucket, entries/s | Median lag, s | Longest lag, s | Commit p50, ms | Commit p99, ms |
|---|---|---|---|---|---|
| No mirror | | | | 25, 24 | 110, 115 |
| Before (24edf86) | 21,500, 20,200, 20,800 | growing | 12.2, 11.4, 11.3 at the end | 20, 29, 23 | 53, 109, 87 |
| Asynchronous | all | 2.6, 2.5, 2.4, 2.3 | 4.6, 3.8, 3.4, 3.4 | 44, 59, 51, 45 | 434, 384, 467, 400 |
| Synchronous | all | 2.0, 2.2, 2.0, 2.1 | 3.0, 3.4, 3.2, 3.4 | 322, 601, 330, 388 | 649, 1,266, 635, 938 |
| Asynchronous, floor of 2 | all | 3.0, 2.5 | 5.2, 3.6 | 29, 22 | 341, 330 |
| Synchronous, floor of 2 | all | 2.6 | 4.8 | 364 | 772 |

The four nodes other than the sequencer each uploaded 24 to 26% of the tiles. The changes were not measured one by one.

**The commits' p99 rose fourfold in asynchronous mode.** An attempt takes over a second, so it uploads two seconds' tiles in a burst that needs 3.6 cores, where the cluster leaves 3 of the 8.
On separate machines each uploader would use 0.9 of its own cores for half a second; that was not measured.

At 40,000/s for 22 s, one run each:

| Fault | Synchronous: median and longest lag | Asynchronous | Withheld by the host |
|---|---|---|---|
| An uploader is paused for 18 s | 1.9 s, 4.5 s | 3.8 s, 5.6 s | under 1%; 17% |
| The sequencer is paused for 10 s | 2.8 s, 6.4 s | 3.8 s, 7.3 s | 3%; 9% |

If more than half of the uploaders hang, no round can compare them, and the tiles wait for the calls' timeout of 10 s.

## The size that the ring relies on

`GetMirroredSize` is the size of the bucket's checkpoint, because only that tree has its partial tiles. It is 0 while a listing has found a tile missing that is not yet replaced.
It does not follow the steps of a long upload, so commits that a full ring has stopped resume only when the whole backlog is uploaded.

The first version reset it at the end of a term. The next term takes a fall for a restore, and a renewal could have read the old value first, so the bucket would have counted as incomplete for a moment. It now keeps its value.
The publisher also takes the generation and the mode from the last *signed* head: a change of the mode gives a serving node a newer head that may never become durable.

## Idle shards

PUTs of eight idle shards in 120 s, without the 12 to 16 of `log.v3.json`, which become rare after the start:

| | Ring | Generation record | Checkpoint | In 30 days |
|---|---|---|---|---|
| Before | | 960 | 960 | 41.5 million |
| Asynchronous | | 962 | 90 | 22.7 million |
| Synchronous | 80 | 0 | 80 | 3.5 million |

An unchanged tree's checkpoint is uploaded every 10 s at most, in either mode. A cold start reads the generation record, which covers it.
**The asynchronous record must still be written every second.** Its timestamp is the only sign that the original cluster runs: a copy waits 4 s for it to change, and a record that is 10 s older than the disks stops a cold start.
At 12 s, the first wait and both windows would have to grow by as much.

## The lag of both modes

`commitbench -nodes 5 -mirror MODE` measured the age of the oldest receipt that the bucket's checkpoint lacked. Each case ran for 10 to 22 s on one machine, with the [test bucket](../docs/testing.md#measuring).
Cells are the median and the maximum, in seconds. The last two asynchronous runs had a steal of 9% and 17%.

| Entries/s | Synchronous | Asynchronous |
|---|---|---|
| 24,000 | 1.0, 1.8 | 1.4, 3.0 |
| 100,000 | 2.2, 3.4 | 2.6, 4.6 |
| 40,000, while an uploading node is paused | 1.9, 4.5 | 3.8, 5.6 |
| 40,000, while the sequencer is paused | 2.8, 6.4 | 3.8, 7.3 |
