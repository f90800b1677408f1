# Second review of the synchronous mode's code

**Problem.** The fixes after the [first review](mirror-commits-code-review.md) had no second reader, five paths still acted on silence or on one node's file, and some tests had become weaker.

**Result.** Reading those commits found no fork and no lost receipt. It found the three faults below, each of which first failed as a test. Four of the five paths are closed.

## Findings

| | Schedule | Fix | Test |
|---|---|---|---|
| 1. False incompleteness (e3515b6) | A term takes any smaller mirrored size for a loss of tiles. The publisher polls its role once a second, so it can miss another node's term between two of its own, and then offers the size from before that term. The ring shows an intact bucket as incomplete until the next read, and O1 refuses meanwhile. | A size counts only in the epoch in which it was read. A renewal costs up to three GETs more. | `TestMirroredSizeOfAnEarlierEpochIsUnknown`, and `TRUST_OUTDATED_SIZE` in the model |
| 2. Slow cold start (d8acedd) | One read that failed at once became the fastest answer. On a service with a latency over 0.5 s, every later answer then seemed queued, and the search kept 8 reads in flight: 33.4 s instead of 8 s at a latency of 1 s. | A failed read counts as late. The first fix alone let 8 failed reads end the search, so a read without a request in flight is now always repeated. | `TestRefusedReadDoesNotSlowTheSearchOfADistantService` |
| 3. Accepted damage | Since tiles are read by range, an overlong object was cut at the limit. If that prefix was a valid encoding, the object counted as intact. Nodes served the right entries, but readers of the bucket did not get them. | An object that reaches the limit is damaged. | `TestOverlongTileOfAnArchivedSegmentIsRefused` |

These were examined, and left as they are:

| Suspicion | Result |
|---|---|
| A slower search of every key gives false evidence of a restore beside a running writer. | Reasoned: a key of a later lap names a later anchor, which is read again. A claim on an outdated end fails, and so records nothing. |
| Two equal wrong reads of the suffix come from one member, because the other holder failed once (6ed3ef3). | It needs a corruption that persists and has valid checksums. On an intact bucket, the ring's head is then adopted, which is safe. |
| A repeated read of the bucket no longer keeps a takeover alive (0194116). | The next term counts the same read as its first, so a slow chunk still completes. |
| `prepareRing` continues although the ring's members do not answer (5d9e063). | `checkColdStartPossible` returns an error for every error that it gets. |
| A tile that the scrub cannot replace is known only to that process. | True. It reports an incomplete bucket until its next pass, and a successor a complete one until its own pass reaches the tile, as for any loss that no pass has found yet. |

## Paths that acted on silence or on one file

| Path | Rule now | Rejected |
|---|---|---|
| `recover` omitted a member without asking, if only the sequencer saw that the bucket was restored. It also did so **in either mode if the operator's machine reached a member that the sequencer did not**, which forks with one stale disk and a restored lock. | The request says whether the operator has seen that risk. If not, the sequencer needs the quorum of an automatic takeover. `--yes`, and input that is no terminal, confirm as before. | A better forecast. It can never have the sequencer's view of the network, nor of the next 30 s. |
| The merge delay did not apply to a bucket in which the process had seen no checkpoint. | Only a first upload is exempt: the shard has entries, and no head names that bucket. A head records the bucket once its sequencer has seen a checkpoint there. So a new shard issues no receipt before its first checkpoint is in the bucket, and a restart does not hide an emptied one. | No exemption stops an imported shard for hours. An exemption while the upload progresses never ends if only the checkpoint is refused. |
| A creator with an asynchronous file started an asynchronous shard, and did not enter the mode while it was the sequencer. | `mode_deviates` refuses a first head from such a node if a majority of the members proposes the synchronous mode. That includes a standby that completes a creation, and a cutover's dry run. | Entering on the members' word: the node's file may name another bucket. The reverse deviation is harmless, and the majority ends it. |
| A halted shard claimed the ring at each attempt: 292 PUTs in 3 simulated minutes, against 15 for an idle shard. | After a halt that followed a claim, a standby waits for as long as the halt has lasted, up to a minute: 9 PUTs. A member's restart ends the wait, and `recover` ignores it. A repair of the bucket, the lock or a witness is noticed up to a minute later. | Judging the polls without a claim. It would repeat the verdict in a second place, and still read all 256 keys each second. |

An earlier release drops the head's record of the bucket, and ignores the request's flag. Both then behave as before.

## The stale read beside a clone has no sound rule

In `TestMajorityBesideAResumedCloneServesNoStaleCheckpoint`, {a, b} run, and {a′, c} resume from the ring across a partition. Let {a, b} also lose the bucket.

- To {a′, c}, that equals a power cut of a and b, after which a returns from a backup and b stays dead. They must resume.
- To {a, b}, it equals a failure of c during an outage of the bucket. They must serve reads.

No message passes between the sides, so one of the three promises has to yield. A lease would make it the second: reads would need a recent answer from the bucket or from every member.
An idle shard would then need a GET every few seconds, P3 would depend on the rates of clocks, and restored memory would still break it. That trades a stale read after an operator's mistake for an outage of reads
within the fault model, so it was not built. With the bucket, the stale reads end at the next PUT, within 12 s: `TestMajorityBesideAResumedCloneLearnsItsReceiptsAtTheNextPut`.

## Changed tests

All removed lines of the 72 test files that changed since 24edf86 were read.

| Test | Verdict |
|---|---|
| Overlong tiles | Restored for archived segments and for those without a copy, with five kinds of excess. That found 3. |
| Retirement with a removed or a deviating mirror | Both now run in both modes. A synchronous shard needs `mirror detach` first, and `--without-mirror` does not replace that. |
| Nine other tests that were set to asynchronous | Their subject is a halt or a generation that the synchronous mode replaces, or a bucket that never answers. `TestForkFoundWhileServingHaltsEveryNode` needs a cluster that starts without its mirror. |
| `TestIncompleteBucketDoesNotWait` lost "a stale size does not waive R7". | That was the only guard against 1. The new test has it, in the package that now decides. |
| `TestIdleSynchronousShardWritesLittleAndKeepsItsCosignature` | It failed once on shared cores, with 3 PUTs for 2 objects. A PUT is hedged after 100 ms, so it depended on the machine's speed; a latency of 250 ms gave 4. It now limits the objects as before, and the repetitions separately. |
| HAProxy's limits, the health deadline, `apply`'s restarts, the relay's hedging, the example configuration | They follow a changed constant, behavior or file, with the same assertions. |

## The model

`mirror_ring.pml` has three more options. The earlier configurations have the same numbers of states as before.

| Configuration | States | Property | Refuted mutations |
|---|---|---|---|
| `WRITERS=2 SLOTS=3 DEPTH=2 OBJECTS=5 EXTENTS GAPS` | 321,627 | The bucket has every entry that the last header lists, and stays complete once it is reported so. | `KEEP_EXTENTS_AFTER_GAP`, `TRUST_OUTDATED_SIZE`, `REPORT_UNRECORDED_COMPLETION` |
| `WRITERS=3 SLOTS=2 DEPTH=1 OBJECTS=6 GENERATIONS` | 294,942 | An asynchronous copy and the ring never both sign, and an open ring has the record's generation. | `OPEN_WITHOUT_GENERATION`, `OPEN_BEFORE_GENERATION`, `GENERATION_BEFORE_CLAIM`, `GENERATION_BEFORE_CLOSING` |
| `WRITERS=3 SLOTS=3 DEPTH=2 OBJECTS=5 REBUILD` | 327,147 | No object of the former machines follows a head of the rebuild. | `IGNORE_REBUILD_COUNTER`, `DROP_REBUILD_COUNTER` |

Two more runs show that a completion after a lap, and a second entry, are reachable. A mutation that waived R7 until a header recorded the completion violated nothing, and was dropped:
the free half of the ring absorbs that one object. The model still has no restore, no detachment, and no gap but the first.
