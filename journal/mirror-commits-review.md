# Review of commits that wait for the mirror

**Problem.** The [design](mirror-commits.md) is not built, and a mistake in it ends a log. This review, which its author had no part in, compared its rules with its models and with
today's code. The design's entry has the corrected rules. The members are a, b and c, and the names in capitals are macros of the models.

No schedule forked a shard that stays synchronous on an intact bucket while every source is truthful. The corrections have had no second review.

## Confirmed in Spin

### 1. A copy reopens a ring that has been closed (fork)

T7 required that the tail "extends" a closed ring's head, by comparing trees. The model gave every head an entry, so that this implied ancestry. But the mode changes
only in the first head of an epoch, which `cutBatch` leaves empty after a failover.

1. Every machine is cloned with its memory at the synchronous head S, on an idle shard.
2. The original commits the `leaving` head L, which has S's tree, and signs entries asynchronously.
3. The copy appends the empty head S′, with a later timestamp than L. Its PUT fails, and it takes over with a trusted majority, which asks no generation record.
4. S′ extends L. The copy reopens the ring, and signs. It writes only the ring, and the original only `generation.json`.

**Rule:** the tail must also have the epoch of the ring's head, or a higher one (T7; `EMPTY_HEADS` with `IGNORE_CLOSING_EPOCH`).

### 2. A ring that seems behind waives the comparison (fork)

T7 compared the tail with the ring only "unless the ring is behind". The first fix of finding 1 kept that clause, and Spin refuted it at five heads. A closed ring is normally behind:
the original's next empty checkpoint shows it, and S′ covers that checkpoint.

A false verdict on an open ring is worse. Every disk is rolled back, all members answer, and the disk quorum overwrites the intact ring's head. The new T5.4 can give such a verdict.

**Rule:** only a higher epoch waives the comparison, whatever T5 says (T7; `IGNORE_RING_IF_BEHIND`, with `EMPTY_HEADS` or `FALSE_BEHIND`). A false verdict now costs only availability.

### 3. Claims fill the ring (writes stop for good)

R7 reused a key only once the bucket's checkpoint covered its object. A checkpoint needs a signature, a signature needs a claim, and a claim needs a key.

1. Object n lands with the head h, and the power fails before h is signed.
2. Takeovers claim, and then fail, for example because no member can store their head. Each claim takes a key. 255 of them fill the ring.
3. The next claim needs n's key, and so a checkpoint that covers h. Nobody may sign one. O1 is blocked in the same way.

One power cut suffices if the tiles lagged by a whole lap, because members keep checkpoints only in memory. R2 also had no object to start from after a lap without a confirmation.
The model's assertion that a new writer can append did not test R7, so it was vacuous here.

**Rule:** R7 needs only tiles and issuers, and a takeover uploads them for any object of the chain. R2 may start at an object that a writer has only reached (`TILE_ONLY_SIGNED`).

### 4. The paused sequencer can be stopped

The design listed this fork as unavoidable.

1. h2 is durable on {a, b}, and its term pauses before the PUT.
2. a is rolled back, and {a, c} resume from the ring and sign h3.
3. The bucket and the lock are rolled back. The term wakes, its PUT and its swap succeed, and it signs h2.

The members can still fence that term: c has promised a later epoch, and a has another boot ID. They were not asked at the right time. Two rules ask them after the ring has answered.

| Rule | Argument | Cost |
|---|---|---|
| C4: after the PUT, a majority confirms the term's epoch and boot IDs (`SKIP_EPOCH_CONFIRMATION`). | One of them is in the successor's majority, so the PUT preceded its restart or its fence. The successor then finds the head, on the member or in the ring. | A round trip without an fsync, beside the lock's swap. It was not measured. |
| T2: the second fence follows the claim (`FENCE_BEFORE_CLAIM`). | A takeover that pauses after its fence no longer combines old reports with a later claim. | A round trip in each failover. |

Spin finds a fork without either rule. With both, it finds none, and the model no longer assumes that such terms have stopped. That search has three heads, two epochs and two terms,
which the design had not searched with failovers and restores. The order in T2 also prevents the design's counterexample 9 without T10, in 3.0 million states. T10 stays, because it costs nothing.

The rules do not stop a second cluster with its own members, which is now a stated case.

### 5. The first unsafe case was stated too narrowly

It required a cold start and an absent member. {a, b} sign h2; a is restored with its memory, and the bucket and the lock are rolled back; {a, c} answer first, are trusted, and sign h3.
The model never combined `MEMORY` with a restored bucket. `ALLOW_BUCKET_AND_MEMORY` does, and forks. Today's protocol has the same schedule, so only the table changed.

## Reasoned from the code

### 6. A restore with memory halts the shard permanently

The rules forbade a halt only after a collision in the ring. Every machine is restored with its memory, and the idle shard's next PUT is up to 12 s away. Within 1 s, the publisher finds the bucket's or a witness's
checkpoint ahead of the write set. `isFromAnotherHistory` takes that for a fork, and stores a `ForkReason`; `TestOnlySignedProofHalts` requires this in its case "checkpoint ahead of the shard".
Nothing has forked, and the shard never signs again. **Rule:** C5.

### 7. One backup of the disks and the bucket now forks

The design called a restore of the bucket and more than f disks unsafe "as today". For file copies that is wrong: today the marker halts the shard. T6 ignores the marker, so that backups can resume.
If one nightly job restores the directories and the bucket, all members answer, nothing is ahead, and the shard resumes from last night's head by itself. The requirements admit a new case only while a member is absent.

The disks cannot tell this from a restored backup with an intact bucket, so the bucket needs a marker of its own. A restore by upload sets `Last-Modified`
[to the time of the restore](https://aws.amazon.com/blogs/storage/preserving-last-modified-timestamps-when-restoring-amazon-s3-objects-with-aws-backup/). **Rule:** T5.4, after which today's checks apply.

**This is narrowed, not closed.** A snapshot of the service's volume keeps those times, and so does the [deletion of later versions](https://docs.aws.amazon.com/AmazonS3/latest/userguide/RestoringPreviousVersions.html).
The only complete fix is that a majority of copied directories waits for an operator's confirmation, which gives up the requirement that they resume by themselves. That trade-off is undecided.

### 8. Smaller gaps

| Schedule | Rule |
|---|---|
| T6 skips `checkForRollback`, and with it `checkForFork`. A halted shard resumes after a power cut. A halted shard also writes no head that could carry the halt to the bucket. | T4 |
| A deletion removes the newest keys. A takeover creates them again, and fails. The next one finds a complete, open ring with an old head, and trusts it with a stale disk. | T5.4 records the verdict. |
| A restore mixes keys, so that the chain ends before an object of a later lap. R3 may not replace that object, and no rule said that the ring is behind. | T5.4 |
| The bucket is copied to another name, and the nodes' files change one at a time. Two open rings have one ID, and no bucket was restored. | The ID includes the name and the prefix. The same name at another endpoint still counts as a restore. |
| M3 claims a generation before a head has it, and the sequencer fails. The mirror then has a generation that the shard lacks, which `CheckSucceeds` refuses permanently. | M3 puts it in the `leaving` head. |
| T7 claims a generation beside an open ring, the disks are rolled back, and T6 adopts the earlier generation. M3's claim is later refused, after the ring has closed. | T7 claims none then. |
| A renewed term commits its last batches while its successor claims the ring. One of the two PUTs fails, and `advancePredecessor` ends both terms. | T2 |
| The replacements for lost machines have other names than the head's members, so T4 has no majority. | O1 |

One gap has no rule. If more than f disks are restored while a `leaving` head's PUT is in flight, the ring closes, and no tail reaches its head. T7 and O1 both refuse, so only a read-only rebuild remains.

## Requirements that the design does not meet

| Requirement | State |
|---|---|
| Reads continue while the bucket is down. | Only until more than f members restart. A member serves a checkpoint only after a new epoch (`isReadable`), which needs a claim. |
| No receipt is lost in a restore with memory. | None is, but the restored members serve their old checkpoint until the next PUT, so P1 fails for up to 12 s on an idle shard. |
| Copied and rolled-back disks resume within 30 s. | Only if the backup is recent. No rule rebuilds the sealed segments and the index entries that it lacks, and submissions get `StaleWatermark` until they exist. |
| Any majority resumes after a power cut. | Not if the shard entered the mode as a pair. |
| The index is rebuilt without the data tiles; no one machine uploads all tiles; `shard suspend`; no receipt while the bucket's checkpoint exceeds the merge delay. | No rules. After finding 3, R7 no longer bounds the age of that checkpoint. |

## Attempts that failed

| Attempt | Result |
|---|---|
| Empty heads, with a restored bucket, O2, a pair or restored memory | No violation, also of the order of timestamps, which the takeover model now asserts. |
| A restore to any head that was ever durable (`MIXED_RESTORE`), which covers mixed keys, an undone restore and a delayed claim | No violation. |
| A clone of a term, which shares its tags, with several PUTs in flight | Reasoned: each tag is replaced once, and R5 confirms only an unbroken sequence. |
| A LIST that returns a successor's tags | Reasoned: the chain has then passed the claim's key, so the claim fails. |
| A takeover that fails between the steps of M2 | Reasoned: the ring is still closed, so today's rules complete the generation. |
| Members that refuse the ring's head because it rewrites committed entries (`checkHead`) | Reasoned: by C1, no committed size passes an intact ring. |
| A set of five that shrinks, as the pair does | `SelectWriteSet` shrinks only a set of three. |
| Write set changes with f = 2 | **Not settled.** A replacement among six nodes was stopped after 145,000 states. A growth from three members to five, with one stale disk and before finding 2's rule, had no violation in all 1.6 million states. |

The composition of the two models, `generation.json`, halts and the progress of competing takeovers are still only reasoned.
