# Building commits that wait for the mirror

**Problem.** The [modelled rules](mirror-commits.md) left several questions open, and the [review](mirror-commits-review.md) listed requirements without a rule. This entry has what
the code decides differently or in addition. The code is in `machine/ring_*.go`, `verdict/ring.go` and `commit/ring`.

## Where the ring runs

| Option | Verdict |
|---|---|
| Goroutines in `evidence/mirror`, and one register in the simulation | Simpler code, but the simulation would never run the rules R1 to R7 together with takeovers. That composition is exactly what the models omit. |
| **A deterministic package with callbacks, over three storage calls** | The simulation runs the production code on a store with delayed, lost and ambiguous PUTs. Only hashing the body leaves the event loop. |

## Amendments

| Rule | Design | Built | Reason |
|---|---|---|---|
| M2, T7 | Wait until the tiles cover what no object will hold. | An object may have a **gap**. The bucket is incomplete until the tiles reach it, and R7 does not apply meanwhile. | An emptied bucket would otherwise stop writes until 14 TB were uploaded again. Forks depend only on heads. An incomplete bucket can make a restore wait for a member, but not fork. |
| R7 | A takeover uploads tiles if the ring is full. | A claim and a first head carry the replaced object's entries forward. | A takeover needs no tile encoder, and no time that grows with the lag. |
| M2 | `generation.json` gets a format that earlier releases refuse. | The format is unchanged. | Disks from before the entry have an older generation, which every release refuses. Later ones have heads that an earlier release cannot parse. |
| M3 | Only a synchronous shard leaves. | Any takeover that holds a claim on an open ring, and will not stay synchronous, commits a `leaving` head. So does an asynchronous one [before it enters again](mirror-commits-code-review.md). | After O2 the old ring stays open, and T7 then claims no generation. An asynchronous shard would have run without that protection for good. |
| T7 | A ring with another ID is behind, and is continued. | The head has a digest of the bucket's name and prefix. A node with another one refuses to take over. | A mistyped prefix in one standby's file looked like an emptied bucket. The shard would have moved there silently, and the real bucket would have lacked receipts. |
| T6 | "Extends" compares root hashes at the ring's size. | The takeover reads the tail's entries after the ring's head, and extends the ring's frontier by them. | The first object needs those entries anyway. The read is skipped if a member's committed size is past the ring, which is then behind. |
| T2 | A renewal's predecessor finishes its PUTs. | It stops sending, and the successor claims from its state without a search. A handover waits up to 400 ms for the same. | A PUT that lands after the successor's listing ends the successor's term (R6). |
| O2 | The head names the absent members. | The term waits for each member that it has fenced. | No other takeover adopts the head, so nobody would read the names. |
| O2 | The bucket is not asked. | If it does answer, the tail must not lack its head. | It costs one timeout in a rare command. |
| R6 | A PUT is repeated after 1 s at the earliest. | A slow one is [repeated at once](synchronous-latency.md). | It shortens the p99 by about 100 ms. |
| C3 | A PUT is repeated without end. | After 3 s without a result, the term ends. A node whose last request failed searches the ring before it disturbs the lock or the members. | Only this node may have lost its path to the bucket. |
| T3 | The cold start waits 5 s. | The standby waits, before it starts a term. | Standbys that waited inside their terms would wake in turn, and supersede each other. |

**Copied disks resume without an operator.** The review left this undecided, because a joint restore of the disks and the bucket then forks where it used to halt.
A confirmation would not help the operator who has just restored both on purpose, and it would turn every restore of a backup into an outage until a person acts. The case is stated on the safety page.

**The mode follows the settings.** A majority of the members' files proposes it, as for `freeze_at`. One sequencer's own file was rejected: a restored file would then leave the mode.

**An idle shard** still cuts an empty batch within a second if that changes more than timestamps: settings, a due freeze, the committed lifecycle or the joining members.
Cutting uncommitted heads every second, and putting only every twelfth, was considered. It keeps the members' fsyncs as a probe of their disks, but makes the lock trail the tail in the steady state.

## Services that list no tags

R4 takes the first lap's tags from one listing, so a service whose listing has no `ETag` cannot hold a ring, and the takeover says so. Three scripts of public reports have such a mock, and fail at the shard's creation.
Reading all 256 keys instead was rejected, because S3's listing always has the tags. With them added to a copy of the mock, two scripts pass. The third requires a write of `generation.json` every 3 s, which this mode omits by C3;
its checkpoints were at most 1.2 s apart. All three have Go tests.

**Later.** S3's reference marks `ETag` in a listing as optional, and f6fdc95 did not need it. A search now [reads the keys whose tags the listing omits](finds-after-the-mirror.md#listings-without-tags).
