# The ring

**Problem.** [Commits that wait for the mirror](mirror-commits.md) gave the rules R1 to R7 and T5.4. Building them in `internal/commit/ring` left five questions open:
entries that no object holds, a takeover that finds the ring full, the time of a failover, the event loop's work, and false evidence of a restore.

## Gaps

The design made a shard wait for current tiles before it entered the mode or continued a restored bucket. That stops commits for as long as a backlog takes to upload.

Now each header has `covered_size`, `first_entry`, and the **extents** between `first_entry` and the head: a length and an object's number for each, about 3 bytes. The bucket is complete if
`covered_size >= first_entry`. R7 applies only then. The list also tells a successor which keys it may reuse, and a reader which object has an entry, without further reads.

| Detail | Reason |
|---|---|
| `SetCoveredSize` never lowers the size. `SetCoveredSize` does. | A new process knows the size 0. Taking it would make the bucket incomplete, and so waive R7. |
| An incomplete bucket lists only the last 128 objects. | With all 256, the ring would be full at the moment when the bucket becomes complete. |
| Only heads drop extents. | A head is durable on a majority. A claim may come from members that have lost those entries. |
| An object that replaces an extent of the last **confirmed** header is not pipelined. | R7 as designed allows it once the tiles cover the extent. If the object becomes an orphan, the chain's last header has the older `covered_size`, and names entries that are gone (`PIPELINE_OVER_EXTENT`). |

## A full ring

| Option | Verdict |
|---|---|
| The takeover uploads tiles from the chain (the design) | A second uploader, inside the takeover, which almost never runs. |
| Reserve 64 keys for takeovers, and then leave a gap | It loses receipts. After a restore of every disk, the chain has the only copy of the last entries, and a loop of failed takeovers overwrites them, even in a ring that was nearly empty. |
| **A claim and a first head carry the uncovered runs of the object that they replace** | One more GET, only in that case. A run stays at its key, so a reader with an older header still finds it. |

Neither object is pipelined, so neither becomes an orphan. The model now uploads only the tiles of signed heads, and refutes `BLOCK_TAKEOVER` and `SKIP_CARRY`.

| Configuration | Run | States |
|---|---|---|
| `WRITERS=3 SLOTS=2 DEPTH=1 OBJECTS=7` | CI | 287,925 |
| `WRITERS=3 SLOTS=3 DEPTH=2 OBJECTS=5` | CI | 465,439 |
| `WRITERS=2 SLOTS=5 DEPTH=4 OBJECTS=7` | CI | 417,940 |
| `WRITERS=2 SLOTS=3 DEPTH=2 OBJECTS=5 EXTENTS` | CI | 95,052 |
| `WRITERS=3 SLOTS=4 DEPTH=3 OBJECTS=6` | `--large` | 5,326,521 |
| `WRITERS=3 SLOTS=3 DEPTH=2 OBJECTS=6 EXTENTS` | Once; `--large` has `OBJECTS=5` | 45,669,357 |

The ring's checks in CI took 10.6 s before and 10.2 s after, on three cores. The model has no gaps and no restore.

## The time of a failover

`Find` sends the LIST beside 8 reads of headers from the hint on, and ends as soon as the LIST, the end and the key after it have arrived. Every header's anchor is in the chain,
so a wrong hint costs only time. At any sign of a restore it reads all 256 headers, 64 at a time.

`BenchmarkTakeover` simulates log-normal requests with a median of 100 ms and a p99 of 400 ms. The figures are p50 and p99 in milliseconds, without the members' part.

| | `Find` | Up to the first head's confirmation | `Find` without a hint |
|---|---|---|---|
| Each read once, and again after 400 ms | 163, 653 | 515, 1,125 | 855, 1,163 |
| **Each read twice at once** | 107, 262 | 442, 931 | 823, 1,069 |

The limit is three requests in sequence, 300 ms. The rest is the spread of the two PUTs, which were not hedged in this measurement. The first head's PUT does not wait for the 200 ms between heads.

The ring has its own connections, so no upload of a tile delays it. Standbys keep 18 open, at 3.1 million GETs a month each. That should save a TCP and a TLS handshake; it was not measured against a remote service.

The first version doubled the wait for a PUT's answer up to 8 s, and gave the GET 16 s. After an outage that dropped packets, it could have waited 24 s more. Now only the
time for the transfer doubles, so a small object is repeated within 4 s. The sequencer's simulation then found that one lost GET of a carried object stalled a takeover for 30 s, so that is repeated too.

## Large objects

With the body's hash in the header, the event loop would hash each body, because the next header needs its parent's hash. So the header has only its own MAC, and a second one follows the body.
The store computes it in its goroutine. The header identifies the object, since it has a nonce and the head's root and checksum. No block is copied.

`Append` takes 59 µs for 10 MB. The medians of 9 operations on loopback, with the server on the same three cores:

| | Small PUT | 2.4 MB | 10 MiB | `Find` | `Find` without a hint |
|---|---|---|---|---|---|
| versitygw 1.12 | 2.5 ms | 15 ms | 56 ms | 17 ms | 86 ms (of 5) |
| SeaweedFS 4.18 | 5.2 ms | 36 ms | 109 ms | 15 ms | 77 ms (of 5) |

## Evidence of a restore

T5.4 compared an object's `Last-Modified` with the time in the same object, and allowed a minute. That needs an estimate of the service's clock. It is also false for a PUT that was
repeated through an outage, for a paused machine, and for a whole lap after a real restore.

To undo an object, a restore must rewrite the key after the end. The writer of the end had already seen that key's last write, in its LIST or in the answer to its own PUT.
So each header has the latest `Date` or `Last-Modified` that its writer has **seen**, and the rule is: the key after the end was modified more than 2 s after the time in the end.

- No node's clock takes part, and a late PUT is no evidence.
- It detects a restore 3 s after the snapshot, and a tool that uploads only the changed keys.
- The next term's LIST includes the restore's times, so one head clears the evidence.
- A false verdict needs servers whose clocks differ by more than a lap (51 s), or an orphan that lands over a minute late. An orphan at that key keeps the minute's tolerance, because the end's writer may not have seen it.

A key that is created again records the end at that time, and counts as evidence until a later head exists. The next head could not clear the record itself, because it replaces only one key.
Placeholders have no ID, so concurrent creators need not agree on one. The ID is the hash of the placeholder that the first claim replaces.

With a hint, only the keys near the end are authenticated. A damaged object elsewhere is found when a reader or a carrying claim needs it; the claim then records a gap.

## Services

| Service | Result |
|---|---|
| versitygw 1.12, SeaweedFS 4.18 | In 100 races of 8 claims, never more than one succeeded. No read had the tag of another content during 300 writes. SeaweedFS answers the losers after 1 s, and the first conditional writes took 17 s after its start. |
| Cloudflare R2 | Its documentation promises strongly consistent [reads and listings](https://developers.cloudflare.com/r2/reference/consistency/), and limits a key to one write per second. Not tested. |
| Amazon S3 | As in the design: 409, 412 and 404 all lead to R6's GET. Not tested. |
| Google Cloud Storage | Not supported, and not tested. Its preconditions for writes take a generation. Support needs a second kind of tag in every request, which nothing here could test. The probe refuses a service that ignores or rejects `If-Match`, and names this one. |

The probe tests the preconditions in sequence. It would not notice a server that checks and writes without a lock.

## Tests

`TestCompetingWriters` runs terms that only the ring fences, on 2 to 12 keys, with lost, delayed and ambiguous requests. After every write it searches the bucket and reads every extent.
6,000 seeds passed, and CI runs 150. It detects each of the 13 mutations of R1 to R7 in `internal/commit/ring/mutations`; fixed schedules detect the 3 of T5.4.
