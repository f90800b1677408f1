# Commits that wait for the mirror

**Status: built, with [these amendments](mirror-commits-implementation.md).** "Today" means the asynchronous mode.

**Problem.** [Several forks, losses and outages](bug-indistinguishable-histories.md) have one fix: nothing is signed before the bucket has it.
A reviewed draft existed: a ring of keys written by compare-and-swap, and a generation that each cold start writes to it. Its models omitted
pipelining, tile coverage, write set changes, f = 2, restored buckets and liveness. This entry has the rules after modelling those, and after an
[independent review](mirror-commits-review.md), which also lists the requirements that have no rule yet.

The design has two independent arguments, and must keep both.

- **The ring is a log by itself.** Each object extends its parent, and only confirmed objects are signed. With an intact bucket, no state of the disks or the lock matters.
- **The members still run today's protocol.** A head reaches the ring only after a majority has it. With at most f stale disks and today's quorum, no state of the bucket matters.

## Changes from the draft

| Draft | Now | Reason |
|---|---|---|
| Only a cold start writes to the ring first. Heads are ordered by generation and epoch, and members refuse lower generations. | **Every** takeover claims its epoch in the ring. `Head.IsAfter`, `Epoch.Admits` and the members do not change. | One procedure. A takeover from members that were restored with their memory looks like a failover, so it would draw no generation, and could reuse an epoch below an obsolete tail (reasoned). The cost is one PUT, beside the first fence. |
| Adopt the tail only in the ring's generation. | Adopt it whenever it is later than the ring's head and extends it. | The draft forks with a restored bucket alone: counterexample 1. |
| Only committed state shows that the ring is behind. | Two kinds of tail show it too (T5). | Counterexamples 2 and 3. |
| One object leaves the mode. | A `leaving` head, which a takeover must commit again. | Counterexample 4. |
| A set of three shrinks to two. | Not in this mode. | Counterexample 7. |

## Rules

The name in parentheses is the mutation that Spin refutes. A rule without one is reasoned.
A head has one of four modes: `asynchronous`, `synchronous`, `leaving` and `detaching`. The second and third **need a PUT**.
The **disk quorum** is today's: `Membership.HasTakeoverQuorum`, followed by all of `checkForRollback`.

### The ring (`internal/evidence/mirror`)

Object n is at key n mod 256. It has, under one MAC: the ring's random ID; n; its parent's hash; the number and hash of the last object that its writer had
confirmed or reached by R2; the tree size that the tiles cover; the service's time; the writer's epoch; a head; the `Restriction`, merged with its parent's; and the entries and issuers since the parent's head.
The ID includes the bucket's name and the prefix, so a copy elsewhere is another ring. A **claim** is an object that repeats its parent's head, unchanged, under a higher epoch.
The **chain** is the objects that are linked by parent hashes, the **ring's head** is that of its last object, and an **orphan** is an object whose parent is not in the chain.
The ring is **open** if its head is `synchronous`, and otherwise closed.

- **R1.** Create the keys in advance, with `If-None-Match`, as authentic objects with a random value and no head. Then write only with `If-Match`, and delete nothing (`DELETE_OBJECTS`). No two objects may have the same bytes.
- **R2.** To find the end, start at the last object that a header records as confirmed or reached, and follow the children. The highest number may be an orphan (`TRUST_HIGHEST_NUMBER`).
  A hint in the head saves reading all 256 headers. The reads need not be atomic.
- **R3.** A term's first object is a claim. It replaces what was read at the key after the end: an object of the previous lap, or an orphan (`KEEP_ORPHANS`).
  The term sends nothing else until the claim is confirmed (`PIPELINE_CLAIM`).
- **R4.** The tags for the first lap come from one LIST that finished **before** the claim was sent (`LIST_AFTER_CLAIM`). Later tags come from the term's own PUTs.
- **R5.** Several PUTs may be in flight. An object is **confirmed** once it and all of the term's earlier objects are acknowledged (`SIGN_OUT_OF_ORDER`).
- **R6.** After any result but success, GET the key. The same bytes are an acknowledgement (`COMPARE_ONLY_NUMBER`). The expected tag means: repeat the same request, at least 1 s after the last.
  Anything else ends the term with `errSuperseded`. Never take the new tag (`RETRY_WITH_NEW_TAG`), and never halt (`HALT_ON_COLLISION`).
- **R7.** Send object n only once the bucket's tiles and issuers cover object n − 256 (`REUSE_UNCOVERED_SLOT`). Upload tiles only for objects of the chain. A takeover that finds the ring full,
  and not behind, uploads them from the chain before its claim. That needs no signature, so the bucket's checkpoint may lag further (`TILE_ONLY_SIGNED`).

### Commits (`commitDurableBatches`, `swapRecord`)

- **C1.** The order is majority fsync, confirmed PUT, lock swap beside C4, signature (`PUT_BEFORE_FSYNC`, `SWAP_BEFORE_PUT`). An object holds the newest durable head, so it spans many batches. Only such a head is swapped.
- **C2.** Every signed timestamp is that of a confirmed head, also on an idle or frozen shard (`SIGN_WITHOUT_PUT`). It exceeds the adopted head's, as in `cutBatch` today (`IGNORE_PARENT_TIMESTAMP`).
- **C3.** Nothing falls back while the bucket is silent (`FALL_BACK_AUTOMATICALLY`). The gap check (`commit_gap.go`) and the generation record's update every second do not run in this mode.
- **C4.** After a head's PUT is confirmed, and before it is signed, a majority of each write set answers that it still has the term's boot ID and epoch (`SKIP_EPOCH_CONFIRMATION`). The request needs no fsync.
- **C5.** A source that is only ahead of the write set (`tree.AheadError`, `protocol.SupersededError`) ends the term, and the takeover judges it by T5. Only inconsistent signed checkpoints halt the shard.

### Takeovers (`takeOver`, `enterEpoch`, `checkForRollback`)

These apply if the latest tail needs a PUT, and to **every** cold start of a shard with a mirror, whatever its disks say (`SKIP_RING_AT_COLD_START`).

- **T1.** Learn the boot IDs before the claim, as today before the lock's (`LEARN_BOOTS_AFTER_CLAIM`).
- **T2.** The epoch's counter exceeds the ring's, and the claim is confirmed before any head of that epoch is appended (`SKIP_CLAIM`). The lock's swap and the first fence may overlap the claim.
  The second fence, whose reports count, starts after the claim is confirmed (`FENCE_BEFORE_CLAIM`). A renewal claims too, after its predecessor's last PUT has a result; its first head commits the remaining batches.
  To spare a healthy sequencer, claim only after `checkQuorumAvailable`.
- **T3.** A cold start waits up to 5 s for every member, and asks the lock, the standbys and the witnesses. If T5 refuses on their answers, it writes no claim.
- **T4.** Fence a majority of each write set of the head that is adopted. Copied, rolled-back and empty members count. Let *tail* be `FindLatestHead`, and *ring* the head in the claim.
  A `ForkReason` in the ring, the lock or a report refuses every takeover. A halt reaches the ring in a claim.
- **T5.** The ring is **behind** if any of these holds:
  1. *ring* does not cover some committed state: the lock's head, a `CommittedHead`, a `CommittedSize`, a checkpoint, a standby's observed commit, `RequiredHead`, or a witness's size (`IGNORE_COMMITTED_STATE`).
  2. *tail* is after *ring*, and needs no PUT or names another ring's ID (`IGNORE_LATER_MODE`).
  3. *tail* has a higher epoch than *ring*, and does not extend it (`IGNORE_DIVERGENT_EPOCH`).
  4. The bucket shows a restore. A key is missing or holds no authentic object; a header records a later object than the chain's end; or the `Last-Modified` of the end, or of the key after it,
     is over a minute after the time in that object. A claim or a new key records that an open ring is behind, and only the next head clears that record.
- **T6.** If the ring is open and not behind, that majority suffices (`REQUIRE_DISK_QUORUM`). Adopt *tail* if it is after *ring* and extends it (`ADOPT_ONLY_RING`, `ADOPT_ONLY_CLAIMED_EPOCH`), and
  otherwise *ring* (`ADOPT_ANY_TAIL`). Members copy what they lack from the bucket. "Extends" is `Head.Covers`, and also compares root hashes at *ring*'s size, the lifecycle and the settings' revision.
- **T7.** Otherwise the disk quorum must adopt *tail* (`RESUME_FROM_CLOSED_RING`). Unless *tail* has a higher epoch than *ring*, it must extend *ring* (`IGNORE_CLOSED_RING`)
  and have its epoch (`IGNORE_CLOSING_EPOCH`), even if the ring is behind (`IGNORE_RING_IF_BEHIND`).
  A ring that is behind is continued by compare-and-swap, after the tiles cover the entries that no object will hold. Missing keys are created only here.
  A generation is claimed only while the ring is closed.
- **T8.** If no member that answers has a head, only O1 continues (`RESUME_WITHOUT_OPERATOR`).
- **T9.** `SelectWriteSet` does not shrink a synchronous shard to two (`REQUIRE_HOST_MAJORITY` with a pair). An existing pair is safe, needs both members, and grows as today.
- **T10.** After T6, a member that is fenced late ends the term if its tail meets T5.2 (`IGNORE_LATE_REPORT`, which forks only together with `FENCE_BEFORE_CLAIM` within the bounds).

T4 to T8 are a pure function of the reports, the ring's head and the committed state.

### Modes

- **M1.** The mode is in the head, and changes only in the first head of an epoch. A head that is not `asynchronous` has envelope version 2, which `ParseHead` of every earlier release refuses (`OLD_RELEASE_IGNORES_MODE`).
  Enter only when every node runs the new release, because an old member cannot store such a head.
- **M2. Entering.** Wait until the tiles are nearly current. Claim the epoch, and append a `synchronous` head. Once it is durable, claim a generation in `generation.json`, in a format that earlier releases refuse,
  and then PUT the head. Only a durable `synchronous` head opens the ring; `shard suspend` does not (`RECORD_PLANNED_STOP`).
- **M3. Leaving.** Append and commit a `leaving` head, which closes the ring and has a new generation. Only the term that has confirmed it claims that generation, in today's format, and then cuts an `asynchronous` head.
  A takeover that adopts a `leaving` head commits one of its own first (`TRUST_LEAVING_HEAD`). Leave only while the write set is `ready`, because today's fault model applies from that PUT on.

### Operators' commands

- **O1. `recover --from-mirror`** is T1 to T6 with empty members, whose names the first head may replace. It refuses a ring that is closed or behind, where a supplied checkpoint counts as committed state, and entries that do not give the head's root.
  The operator may override only T5.4's `Last-Modified` and the ring's ID, by vouching for the bucket.
  Its claim fences the old cluster. Submissions wait for the index.
- **O2. Continuing without the bucket** needs the quorum and the checks of today's `recover`. It appends a `detaching` head, which names the absent members, and signs nothing until **every other member** has
  stored it (`DETACH_ON_MAJORITY`). No other takeover adopts such a head: after an interruption, the operator repeats the command (`RESUME_DETACHING`).
  The next head follows at once, and all later heads are `asynchronous`. Another bucket is then entered by M2, with a new ring ID.

## What remains unsafe

Spin finds each fork that has a macro when the macro admits the case, and none when all are excluded.

| Case | Exact condition |
|---|---|
| The bucket and a disk (`ALLOW_BUCKET_AND_DISK`) | All of these hold at one cold start. The bucket was rolled back to an open ring that lacks a signed head. A member is absent for the whole wait. A member that answers is stale, and none that answers has that head. And nothing that answers shows T5, so the lock, the standbys and the witnesses are silent or no newer than the bucket's snapshot. An emptied bucket is not in this case. |
| The bucket and a member's memory (`ALLOW_BUCKET_AND_MEMORY`) | As above, but the stale member was restored with its memory. The takeover is then a failover, which waits for no member, so none need be absent. Today's rule forks too, if the lock is rolled back. |
| The bucket and more than f disks | All members may answer. T6 ignores the marker of a copied directory, which halts the shard today, so this case is **new** for file copies. T5.4 detects a bucket that was restored by uploads. It misses a snapshot of the service's volume, and the deletion of later versions. |
| The bucket and a second cluster | A copy of the cluster, or the original after O1, has its own members and lock. It is fenced only by the ring, and a restore undoes that. |
| Memory from before the mode was entered (`ALLOW_ASYNCHRONOUS_MEMORY`) | A majority that is restored with such memory asks no ring, so today's windows apply to it. Such disks without memory are safe. |
| O1 on a bucket that was rolled back, or abandoned by O2 (`RESUME_WITHOUT_OPERATOR`) | It forks unless a witness or a supplied checkpoint is ahead. The operator vouches for the bucket. |
| O2 (`ALLOW_MORE_STALE_DISKS`) | It forks if more than f members are stale or absent, or if a copy of the cluster still reaches the bucket. An absent member counts among the f until it stores a later head. The old ring stays open, so a majority of disks from before O2 would resume from it: revoke its credentials, or delete it. |

A restored bucket counts as restored until the tiles are complete again and
the ring has made one lap, because until then a key can match a deposed term's tag. A running term may not notice the restore at all, since its next key may be unchanged; the scrub must.

Two running copies of a synchronous cluster cannot fork, but they depose each other, and each serves checkpoints that lack the other's newest receipts. A copy must still not get the real keys.
A majority that is restored with its memory likewise serves its old checkpoint until its next PUT fails.

## Counterexamples

The members are a, b and c. The draft's eight schedules are, in its order, `FALL_BACK_AUTOMATICALLY`, `SKIP_CLAIM`, `DELETE_OBJECTS`, `RESUME_WITHOUT_OPERATOR`, `RECORD_PLANNED_STOP`,
`OLD_RELEASE_IGNORES_MODE`, `HALT_ON_COLLISION` and `SWAP_BEFORE_PUT`. The last two violate liveness, and the others fork.
Numbers 5, 6, 9 and 10 are Spin's traces against rules that were believed complete. The others were reasoned, and Spin then refuted the mutation, possibly by another schedule.

1. **Adoption by generation.** {a, b} sign h2. The bucket returns to h1. A cold start writes its generation, and fails. The next finds the tails in an older generation, and adopts h1. No disk was stale.
2. **A delayed PUT into a restored bucket.** h2 is durable on {a, b}, and its PUT is delayed. a is rolled back, and {a, c} sign h3 on h1. The bucket is restored, and the PUT lands. The next takeover prefers the ring's h2 to h3. T5.3 prevents it.
3. **The abandoned bucket returns.** O2 commits on {a, b}. a is rolled back, b is absent, and {a, c} resume from the open ring, with one stale disk. It takes both O2's wait for c and T5.2 to prevent it.
4. **An unconfirmed `leaving` head.** It is durable, and the sequencer dies. A standby signs without a PUT, while the ring is open and permits any majority to resume from its head.
5. **A claim before the boot IDs.** A takeover reads a closed ring, and pauses. The shard enters the mode and signs. All disks return to the asynchronous head, and the takeover fences them and signs without a PUT. T1 prevents it.
6. **The paused sequencer.** A cold start uses T6 with a stale member, and the bucket and the lock are rolled back later. Three traces showed it: a deposed sequencer, a takeover that was paused after its fence, and a cold start that lost the ring to such a takeover.
   Only the ring had fenced them, and the restore undid that. C4 and the order in T2 prevent it; see the review.
7. **The pair.** c fails, and the set shrinks to {a, b}. After a power cut, b stays dead and c returns. Two of three hosts run, and cannot resume.
8. **Orphans.** A term's object n is lost, and n + 1 lands. A successor that starts from the highest number, or a term that signs on the acknowledgement of n + 1 alone, builds on an object whose parent another term replaces.
9. **A takeover that pauses across O2.** It has fenced {a, b}. b is rolled back, {b, c} resume from the ring, and O2 commits on them. The takeover wakes, claims the old ring, and overwrites c's `detaching` head. T10 prevents it.
10. **An automatic completion of O2.** O2 without c is interrupted. A takeover adopts its head from {a, c}. c is rolled back, and {b, c} start from the ring. The takeover then stores its head on {a, b}, and both sign.
    It had not fenced b before it adopted. Only the command does.

Traces 9 and 10 appear only in the larger configuration. Both use two epochs with one counter, which the model's members do not tell apart. With a higher counter for the paused takeover, the same schedules
should work on real members; a search for number 9 with three epochs was stopped after 2.6 million states without it. Both need a lock that grants every swap.

## Latency and requests

A queueing calculation with 200,000 PUTs and uniform arrivals, not a measurement. It gives the milliseconds from a durable batch to its confirmation, for PUTs with a median of 100 ms and a p99 of 400 ms.
The second distribution is a Pareto one, cut off at 2 s. Today's commit latency comes on top.

| PUTs in flight | Minimum interval | PUTs/s | Log-normal p50, p99, p99.9 | Heavy tail p50, p99, p99.9 |
|---|---|---|---|---|
| 1 | none | 8.4 | 182, 587, 834 | 172, 748, 1,487 |
| 1 | 200 ms | 4.8 | 217, 572, 819 | 219, 660, 1,391 |
| **4** | **200 ms** | 5.0 | 215, 534, 767 | 217, 614, 1,365 |
| 4 | 100 ms | 9.9 | 167, 509, 749 | 165, 721, 1,538 |
| 8 | 50 ms | 19.6 | 162, 526, 772 | 144, 894, 1,686 |

The guess that pipelining decides the p99 was wrong: it gains about 40 ms. More frequent PUTs can be worse, because each receipt waits for every earlier PUT in flight.
Four in flight at 200 ms leave 136 to 216 ms of the 750 ms for the rest of a commit. One in flight has no orphans and leaves 90 to 178 ms, but only while the size of an object does not slow its PUT.
At 24,000 entries/s an object has 4,800 entries, so that needs a measurement. The rules hold for any depth below the number of keys.

At that rate a key is written every 51 s, and the tiles may lag as long before R7 stops commits. A failover adds a read, the claim and the first head's PUT, about 300 ms, of which the first two can overlap the first fence.
Eight idle shards that sign every 12 s, with one object and one checkpoint each time, make 3.5 million PUTs in 30 days. Every 10 s gives 4.15 million, which just misses a tenth of today's 41 million.

## What the services document

Safety needs an atomic compare-and-swap on one key, and a tag that changes with the content. It needs no atomicity across keys.

| Service | Documentation | Consequence |
|---|---|---|
| [Amazon S3](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-writes.html) | `If-Match` on PUT gives 412 on a mismatch, and 409 beside a concurrent write. It needs `s3:GetObject` too. | The SDK's advice after 409, to fetch the tag and retry, is `RETRY_WITH_NEW_TAG`. A library's own retry can get 412 for a write that succeeded, which R6 resolves. |
| [Cloudflare R2](https://developers.cloudflare.com/r2/api/s3/conditional-operations/) | PUT honors `If-Match`, which fails on an absent key. Over one write per key and second gives 429. | R6 waits 1 s. A claim that replaces a fresh orphan can get 429 too. |
| [Google Cloud Storage](https://docs.cloud.google.com/storage/docs/request-preconditions) | **`If-Match` applies only to requests that retrieve data.** Writes use `x-goog-if-generation-match`. Reads and listings are strongly consistent, except that public objects may be cached. | The tag must be the object's generation there. Today's client sends only `If-Match`, so its probe should refuse this service. Ring objects must forbid caching. |

None of the three was tested.

## The models

`mirror_ring.pml` has single requests, lost responses, requests that land at any later time, a search that is not atomic, and tile coverage. Nothing but the ring fences its writers.
It asserts in every state that signatures are consistent, that timestamps grow with the tree, that the tiles and the chain hold all that was signed, and that a new writer can append.

`mirror_takeover.pml` treats the ring as one register. It asserts that signed heads are consistent, and that a later one is no smaller. Each may add an entry, so a lost receipt is a fork. Its liveness check is an assertion on the verdict:
with an open, intact ring, a takeover that has a majority and the latest claim is never refused, and otherwise all members suffice if at most f are stale. It does not show that competing takeovers end, and an interrupted O2 needs the operator.

They omit:

- **Their composition,** which is reasoned. The ring model has no restore; the other lets every PUT succeed after one. A restore that mixes keys of different times appears only as a search that ends at any head that was durable.
- `generation.json` as a second object, so the generation claims of M2 and M3 are reasoned. So is a second bucket, which the old ring sees as T5.2.
- Lifecycles and settings. Heads without entries, except under `EMPTY_HEADS`. Several heads in flight to the members, and appends that reach members at different times.
- Halts, `RequiredHead`, creation, imports, reads, the index, issuers and all timeouts. Witnesses, standbys and the lock are one value, which may be any committed head or none.
- More than one write set change in a run, and a change with f = 2.

Every search below was exhaustive within its bounds, without hash compaction, and found no violation. The takeover model stores one state for all permutations of interchangeable nodes.
The bounds are small: at most four heads and three epochs after the first, and two terms at a time. Counterexamples 9 and 10 show that one step more can matter.
`scripts/check-model.sh` also requires a violation of a named property in 53 runs, 4 of them under `--large`. Eight of those show that states such as a rebuild or a completed mode change are reachable.

| Model | Run | Configuration | States |
|---|---|---|---|
| ring | CI | `WRITERS=2 SLOTS=5 DEPTH=4 OBJECTS=7` | 462,125 |
| ring | CI | `WRITERS=3 SLOTS=2 DEPTH=1 OBJECTS=7` | 254,370 |
| ring | CI | `WRITERS=3 SLOTS=3 DEPTH=2 OBJECTS=5` | 480,358 |
| ring | `--large` | `WRITERS=3 SLOTS=4 DEPTH=3 OBJECTS=6` | 5,907,770 |
| takeover | CI | `NODES=3 HEADS=2 EPOCHS=1 TERMS=2 MEMORY` | 700,930 |
| takeover | CI | `NODES=3 HEADS=2 EPOCHS=2 TERMS=2 BUCKET_RESTORE` | 1,269,128 |
| takeover | CI | `NODES=3 HEADS=2 EPOCHS=2 TERMS=2 MODES` | 676,418 |
| takeover | CI | `NODES=3 HEADS=2 EPOCHS=2 TERMS=2 MODES START_ASYNCHRONOUS` | 156,199 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=1 TERMS=2 BUCKET_RESTORE` | 377,091 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=1 TERMS=2 OVERRIDE` | 113,757 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=1 TERMS=2 SET_0=7 SET_1=3` | 718,401 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES BUCKET_RESTORE OVERRIDE` | 319,455 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES MEMORY` | 182,760 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES MEMORY FALSE_BEHIND PROPERTY=NO_FORK` | 182,760 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES START_ASYNCHRONOUS MEMORY` | 58,039 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 SET_0=7 SET_1=3 BUCKET_RESTORE` | 430,337 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 TOTAL_LOSS BUCKET_RESTORE` | 119,403 |
| takeover | CI | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 TOTAL_LOSS REQUIRE_HOST_MAJORITY` | 33,896 |
| takeover | CI | `NODES=4 HEADS=3 EPOCHS=1 TERMS=1 SET_0=7 SET_1=14 BUCKET_RESTORE` | 785,290 |
| takeover | CI | `NODES=5 HEADS=2 EPOCHS=2 TERMS=1 BUCKET_RESTORE` | 114,598 |
| takeover | `--large` | `NODES=3 HEADS=2 EPOCHS=1 TERMS=2 MEMORY EMPTY_HEADS` | 1,733,261 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=1 TERMS=2 BUCKET_RESTORE EMPTY_HEADS` | 1,850,077 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=1 TERMS=2 MEMORY` | 4,730,451 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES BUCKET_RESTORE OVERRIDE EMPTY_HEADS` | 1,539,093 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES BUCKET_RESTORE OVERRIDE MIXED_RESTORE` | 578,785 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 SET_0=3 SET_1=7 BUCKET_RESTORE` | 360,111 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=1 SET_0=7 SET_1=3 BUCKET_RESTORE EMPTY_HEADS` | 1,841,176 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=2 BUCKET_RESTORE MIXED_RESTORE` | 16,500,420 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=2 MODES` | 4,364,020 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=2 MODES START_ASYNCHRONOUS` | 1,030,036 |
| takeover | `--large` | `NODES=3 HEADS=3 EPOCHS=2 TERMS=2 OVERRIDE` | 3,023,959 |
| takeover | `--large` | `NODES=3 HEADS=4 EPOCHS=2 TERMS=1 MODES BUCKET_RESTORE OVERRIDE` | 1,108,382 |
| takeover | `--large` | `NODES=3 HEADS=4 EPOCHS=2 TERMS=1 MODES EMPTY_HEADS` | 998,586 |
| takeover | `--large` | `NODES=3 HEADS=4 EPOCHS=2 TERMS=1 SET_0=7 SET_1=3 MODES` | 735,027 |
| takeover | `--large` | `NODES=3 HEADS=4 EPOCHS=3 TERMS=1 MODES` | 933,500 |
| takeover | `--large` | `NODES=4 HEADS=4 EPOCHS=1 TERMS=1 SET_0=7 SET_1=14 MODES` | 1,147,592 |
| takeover | `--large` | `NODES=5 HEADS=3 EPOCHS=1 TERMS=1 MODES OVERRIDE` | 30,449 |

Three epochs with two terms and three heads were not searched exhaustively. The first version of the takeover model stored each stale disk's tail, and had not finished two heads after 25 s.
Choosing that tail when a fence reads it, sorting the nodes and keeping only the quorum's verdict made it feasible.

## Rejected options

| Option | Verdict |
|---|---|
| Generations beside epochs, or as the counter's high bits | See the first change. |
| Claim before both fences | It delays the first fence by a PUT, and only the second needs that order. |
| Replace a late orphan without ending the term | It needs a rule to tell predecessors from successors. R6 costs one more takeover in that rare case. |
| Hedge a slow PUT | The same key gets 429, and another key needs a second chain. |
| Refuse T6 when a member is known to be copied or empty | It would narrow the first unsafe case to block-level rollbacks, but backups could not resume without every member. |
| Let one member of a pair resume from the ring | The other would not know of the successor, so a restored bucket and one stale disk would [fork](write-set-succession.md) with every member present. |
| Start a new ring after a restore | A false verdict, as from a faulty witness, would give up the old ring's fence. |
