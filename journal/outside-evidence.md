# Outside evidence

**Problem.** A block-level rollback of every machine preserves the copy marker, so it looks like a power cut. Only
something outside the cluster can tell. The end-to-end tests use omniwitness (December 2026) and versitygw v1.12.0.

## Learning what a witness knows

The protocol has no reliable read. Options, all reasoned:

| Option | Verdict |
|---|---|
| GET the witness's monitoring prefix | Optional, may be an hour old, and omniwitness does not serve it. |
| Submit the last published checkpoint | Not every cold start has one, and creating a shard never does. |
| Sign the adopted tail and submit it | After a rollback, the tail may end in a batch that lost. That signature would be the fork. |
| Sign the empty tree at timestamp 0 and submit it with `old 0` | Chosen. It is a prefix of every tree, and the 409 response holds the size. |

Only a size comes back, so the takeover treats a zero root as unknown. With the comparison unchanged, a plain cold start
at the witness's exact size would have halted. torchwood's litewitness v0.6.1 parses only Ed25519 log keys, so the tests
cannot use it.

## Several sources

"At least one source must answer" has three holes.

1. The first answer may be the lagging one. So the sequencer waits for all, up to 2 s, and takes the maximum.
2. A halted shard keeps retrying. If the source that is ahead timed out once, a lagging one would release the shard. So
   each process remembers the maximum. A restart forgets it, which also clears a wrong size from a faulty witness.
3. A mirror that broke a week ago, or is still empty, answers and proves nothing. A grace period would only postpone the
   fork, and requiring all sources would let any dead witness block a cold start. Chosen: a source replaces a silent one only
   if it is within 10 s of the tail. A witness gives no time, so it gets 8,192 entries, which is 2.7 s at 3,000 entries/s
   and a weak test on a slow shard. The timestamp of the entry at the witness's size would be exact, but a takeover
   reads entry timestamps only after it has published.

## Mirror

- **Ordering.** Uploading only from the sequencer is not enough: a PUT can arrive after a failover. The checkpoint is
  written with `If-Match`. Timestamps increase, so an entity tag never recurs. A probe refuses a service that ignores the header.
- **Resuming.** The bucket's checkpoint is the resume point; a new uploader at 65,537 entries wrote 6 objects for the next
  entry. A first upload of a large log has no signed checkpoints on the way, so it writes an unsigned size and root every
  65,536 entries. Listing the bucket instead would grow with the tree.
- **Partial tiles.** One partial data tile a second averages 128 entries, which is 128 times the real data at 1 entry/s.
  The uploader deletes those that it remembers. After 100 s at 300 entries/s, 62 remained, as the 60 s retention predicts.
- **Interval.** One second, because 500 ms doubles the requests, and an attempt longer than 1 s misses the 2 s goal either way.

## Lag

Three nodes, one shard, 300 submissions/s, both sources behind a proxy that adds a 100 ms round trip. The 8 cores were
shared, with a load average of 40 to 100, so the figures are pessimistic. Lag is the age of the source's checkpoint just
before the next one arrives.

The first version, over 100 s: witness median 1.13 s and maximum 1.29 s; mirror median 1.38 s and maximum 2.40 s. The guess
that issuers are too rare to matter was wrong: each new process uploads every issuer that it meets, and did so one at a
time. Maximum mirror lag in the first 6 s of load, alternating runs:

| New issuers | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One at a time | 4.01 s | 3.47 s | 4.14 s |
| In parallel | 1.66 s | 2.49 s | 1.58 s |

At 3,000 submissions/s for 30 s on an otherwise idle 8-core machine, with the same proxy (one run, 32 samples, no failed
attempt): mirror median 1.25 s and maximum 1.39 s; witness median 1.11 s and maximum 1.14 s.

## Cost to receipts

No receipt waits for a source, but the uploads compete for CPU. Three nodes shared 4 cores of a virtual machine at 3,000/s
(P-256), with a witness, the mirror and a scrape of each node every second. Cells list the p99 of alternating runs, in ms.

| | First series | Second series, a later commit |
|---|---|---|
| No source | 48, 27, 33 | 38, 40, 29, 38 |
| Both sources | 59, 59, 58 | 45, 46, 54, 51 |
| The bucket in memory | 54, 62, 70 | |
| Tiles paced | 43, 52, 44 (bucket in memory) | 55, 48, 44, 32 |

CPU rose by 0 to 7%, and peak memory by about 80 MiB, because the uploads fill the tile cache. The guess that the S3 server's writes
slowed the shared disk's fsyncs was wrong. A second's 12 data tiles were compressed, decompressed and hashed in one burst, so
they now start 10 ms apart. That won five of the seven pairs, by 9 ms on average over all seven, which is near the noise. It adds
at most 250 ms of lag. Skipping the decompression was rejected: it is the only check of the bytes that the backup receives.

## Serving cosignatures

`checkpoint` must cover every receipt, so cosigning it would put witnesses on the commit path. They go to a separate
path. Storing them in the lock would add a write per shard and second, and make that read depend on the lock. Instead the
sequencer keeps them in memory and the other nodes ask it, at most four times a second for each shard.

## Rebuilding

The mirror trails the receipts by design, and a signed checkpoint does not say that it was the last. So there is no case
in which a shard rebuilt from the mirror alone may accept writes.

## Conflicts while serving

A conflict found while publishing was first reported only as lag, and signing continued.

| Option | Verdict |
|---|---|
| Halt if a source is ahead of a checkpoint that is read afterwards | Rejected: one majority read can return a half-published checkpoint that the next one misses. |
| Halt on a witness's 409 or 422 | Rejected: the answer is unsigned, so one faulty third party could stop the log. It raises the alert after 10 s. |
| Halt on two signed heads that no append-only log can both have | Chosen: sizes never decrease as timestamps increase, so the order of the reads is irrelevant. |

Halting only the sequencer would let each standby sign in turn, so the halt is sent to all of them. It is not stored: the
mirror keeps the proof, and a stored flag would be subject to the same rollbacks. That was wrong, because a restarted
node signs before it reads the mirror: see the [review of the caveats](caveats-review.md).

The rules for several sources, for a newer checkpoint and for rebuilding were later replaced: see [Generations](generations.md).
