# Old data tiles only in the bucket

**Problem.** A shard of 20 billion entries takes 14 TB for each of three copies, and the mirror already has a fourth. Duplicates need only the index and the hash tiles.

## Design

An **archived** copy is a segment file of version 2, which has a digest instead of each data tile. It has the same name, and counts as a copy. So placement, the catalog, repair,
recovery, drains and index rebuilds are unchanged, and one rename converts a copy in either direction. Complete files keep version 1.

| Question | Choice | Alternatives |
|---|---|---|
| Where the hashes stay | In the segment's file | A second file kind needs a second catalog and repair. Punching holes is not atomic, and looks like damage to an earlier release. |
| What the digest covers | The stored gzip bytes, and the entries | The leaf hashes omit the precertificate and the chain. The gzip bytes alone would reject a tile that another release or a backup has compressed. The entries alone cost 1.4 ms for each read, instead of 61 µs. Both take 0.27 bytes per entry. |
| Who reads the bucket | A holder, in a call of its own | Inside the ordinary page read, the bucket's latency would cause hedged requests to all three holders, and make them late nodes. On the serving node, it would save a hop, but read nodes and `fsck` would need the credentials. |
| Who decides | Each holder, for its own copy, after reading all 256 tiles back | One verifier would save two of three reads, but one wrong node could then delete every copy. |
| Agreement | A digest of the setting and the bucket in each node's membership record | An earlier release publishes none, and so blocks archiving. Asking every node costs N² calls. A node that is down blocks only if its last start differed. |
| 1 or 2 local copies | Not built | Placement would have to track two kinds of copy. |
| Tiles of several pages | Their segment stays complete | A digest covers a whole tile, which would have to be in memory, or be read twice. |

Three rules cover a disk that is restored from before the setting rose. An archived copy never justifies the removal of a complete one. A read whose bucket fails asks for complete copies.
A node without the setting is not `ready` while it has an archived copy, so `apply` keeps the mirror, and the operator restores no further disk.

The section must stay, with `local_copies: 3`, until the copies are back. It gives the storage nodes the credentials, and it is how `apply` knows that it must ask
every node. A cluster that never had the section can therefore still change its mirror while it is stopped.

## Wrong guesses

- The first end-to-end run archived nothing. The test's proxy decompressed the objects, because the request had no `Accept-Encoding`. The request now has it. The failure was the safe one.
- A page without content would have been a valid answer for an earlier release. A holder now says "archived" only to a caller that states that it understands it.
- The mirror's repair of a directory stopped at its first unreadable tile, so one lost tile would have kept 999 others from being repaired.

## Results

Five nodes, versitygw and one sequential client shared three cores of a busy machine (0.6% steal). The shard had 4 segments of synthetic RSA entries, with tiles of 200 KB. The setting alternated three times,
and each run read 1,024 tiles once, through all nodes in turn, checking only the status. CPU is that of all nodes, and includes their idle work, about 15% of the elapsed time.

| | Three local copies | Only the bucket | The bucket, directly |
|---|---|---|---|
| Segment bytes for each copy of an entry | 847.8 | 67.5 | |
| The same with real precertificates (`BenchmarkArchivedTile`) | 461.3 | 67.5 | |
| p50, ms | 0.86, 1.29, 0.85 | 2.44, 2.19, 3.06 | 0.73, 0.62, 0.70 |
| p99, ms | 9.3, 14.5, 8.1 | 8.7, 21.1, 31.2 | 2.1, 1.5, 1.8 |
| CPU for a read, ms | 0.91, 1.36, 0.76 | 2.49, 2.30, 3.11 | |
| From the restart until all 12 copies are converted, s | 8.9, 8.3 | 5.9, 5.7, 5.6 | |

With the index's 47 bytes in a large shard, a copy of an entry takes 114. In this small one, the index's directories had 78. A remote service adds its own latency, which was not measured, and neither was a conversion under load.

One further run switched the setting five times on 6 segments, and killed all nodes eight times, at random moments that included conversions in both directions. A drain and a restore
of one disk after another followed under load, and `fsck` then found no problem.

## What remains

- A precertificate that is not canonical DER, and whose re-encoding is logged, is compared with the logged entry. If that tile is archived and the bucket is down, it gets 503.
- After a power cut while the mirror is down, the runbook's remedy is to remove the mirror, which `apply` refuses. The shards wait for the bucket.
- The scrub's position is not stored. Each start begins a new pass, in random order.
