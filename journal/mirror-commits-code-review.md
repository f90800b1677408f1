# Review of the synchronous mode's code

**Problem.** The code of [commits that wait for the mirror](mirror-commits.md) was written quickly, and no model covers [its amendments](mirror-commits-implementation.md). This review,
in which its authors had no part, looked for schedules that fork, lose a receipt or stop for good. Each finding first failed as a simulation test. The members are a, b and c.

No schedule forked a shard that stays synchronous on an intact bucket. Findings 1 to 4 and 12 are forks that were wider than the stated unsafe cases.

## Findings

| | Schedule | Fix | Test |
|---|---|---|---|
| 1. Fork | A shard is detached, and enters again on the same, still open ring. It drew no generation, and `generation.json` gets no checkpoint in this mode. Memory from the detached time then passed the gap check, **although the clocks showed a gap**. | An asynchronous shard closes an open ring before it enters. That costs up to 10 s. | `TestSuspendedMemoryFromAnAsynchronousPeriodSignsNothing` |
| 2. Fork | The bucket and a are restored, and **every member runs**. The wait for all followers counted from the first fence. After a claim of over 1 s, the second fence, whose reports count, ended with {a, c}. | Each round has its own wait. | `TestSecondFenceAfterASlowClaimWaitsForEveryMember` |
| 3. Fork | b shows that the ring is behind, the claim records it, and b fails. The same takeover ignored its own record, resumed from the ring, and cleared the record. | The record binds its takeover. | `TestEvidenceInTheClaimBindsItsOwnTakeover` |
| 4. Fork | Memory and the bucket are restored, and a source is ahead. C5 ended the term, but the next takeover was a failover, which asks no source. It signed. | The source's checkpoint becomes the `RequiredHead`. | `TestSourceAheadOfRestoredMemoryAndBucketStopsSignatures` |
| 5. Final stop | Disks are restored, and a witness states a false size once. The claim recorded that the ring is behind, which only a head clears. T7 and O1 then both refused. | A claim records no unsigned size. | `TestWitnessWithAFalseSizeDoesNotMarkTheRing` |
| 6. Stop | The scrub finds a lost tile, and the term ends before an object says so. The next term took the size 0 for an outdated value, and waited for the tiles after one lap. | The uploader says whether it has read the bucket in this term, and its size then replaces the ring's. The first fix remembered a process's greatest size, and missed a new process. | `TestLossOfTilesBeforeATakeoverStopsNoCommits` |
| 7. Lost writability | `status` reported a complete bucket up to 12 s before a header did. After a loss of every machine in that time, O1 refused. | It reports the header, and an idle shard writes one within 1 s. | `TestBucketThatIsReportedAsCompleteCanBeRebuiltFrom` |
| 8. Stop | An import beside an open ring kept generation 0, below the record's. The publisher would end every term. | A creation always claims a generation. | `TestImportBesideAnOpenRingClaimsAGeneration` |
| 9. Stop | Disks with a `detaching` head are restored after the shard has entered again. Takeovers asked for the command, which the ring then refuses. | A head before the ring's is no obstacle. | `TestDetachingHeadFromBeforeTheRingsHeadStopsNothing` |
| 10. Stale read | O1 runs beside a running majority that has no sequencer at that moment, and selects another write set. The former one keeps serving its checkpoint. | O1 keeps a running write set. | `TestRebuildKeepsARunningWriteSet` |
| 11. Final stop | Members restart during a copy from the bucket. Each read of the bucket counted as progress, although the chunk was refused, so the takeover never ended and kept sending heartbeats. | A repeated read is no progress. The first fix looked only at boot IDs, and missed lost appends. | `TestCopyFromTheBucketEndsIfItsMembersRestart` |
| 12. Fork | One read of the tail's suffix is corrupt, and gives another root. The tail seemed divergent. Beside a restored bucket, the ring's older head was adopted; an intact one got a gap. | Two reads must give the same wrong root, from two members if possible. | `TestCorruptReadOfTheTailIsNoDivergence` |

Reading found 1 to 6, 8 and 9, and `TestRandomRestoresWithMemory` found 11 and 12. `TestRandomSynchronousOperations` found 7 and 10, and **a mistake in the first fix of 6**: a term whose first size equalled the process's greatest never gave it to the writer,
and could wait for good. One seed in 4,000 showed that; `TestTakeoverIntoAFullRingLearnsOfTheTiles` keeps it.

### Not fixed

- **One clone suffices for a stale read.** A clone of a and c resume from the ring, while a and b are still a running majority. The asynchronous mode tolerates that clone, so the safety page was wrong to say that either fault model suffices.
  T6 cannot tell the clone from a restored disk. `checker.allowsStaleReads` is therefore justified. It now ends with the clones, so that the final reads are checked.
- **The wait of 5 s is no guarantee.** A member that fails after the term has started gets 1 s in each fence, and a handover does not wait at all.
- A takeover that is refused although every member answers claimed the ring again about once a second, [now once a minute](mirror-commits-second-review.md). Such a copy of the cluster can depose a synchronous original, which is the stated case of two copies.
- If the lock and every member return to before an import's cutover, while a former member has a tail, `recover` and `import cutover` name each other. `recover --from-mirror` works.

## Schedules and mutations

`restoreWithMemory` makes a snapshot with memory possible: a seed replays identically, so a second world is that snapshot, and it receives the first one's bucket and checker.

| Schedules | Tests |
|---|---|
| The draft's 1 to 8 | `TestSilentBucketCausesNoFallback`, `TestObsoleteTailOfAHighEpochLosesToTheRing`, `TestPutThatIsDelayedByALapFails`, `TestEmptyMembersDoNotResumeFromARestoredBucket`, `TestUnconfirmedPutThatOpensTheRingStopsSignatures`, `TestEarlierReleaseKeepsTheShardAsynchronous`, `TestDeposedSequencersCollisionHaltsNothing`, `TestLockNeverPassesTheRing` |
| The design's 1 to 10 | `TestTailSurvivesARestoredBucketAndAFailedColdStart`, `TestDelayedPutIntoARestoredBucketLosesToALaterEpoch`, `TestAbandonedBucketResumesNoShardWithOneStaleDisk`, `TestSuccessorCommitsAnUnconfirmedLeavingHeadAgain`, `TestTakeoverThatPausesAfterItsSearchFencesNoLaterBoot`, `TestRestoredBucketRevivesNoDeposedSequencer`, `TestSynchronousWriteSetDoesNotShrinkToAPair`, `TestOrphanIsNeitherSignedNorContinued`, `TestTakeoverThatPausesAcrossADetachmentSignsNothing`, `TestInterruptedDetachmentNeedsTheOperator` |
| The first review's 1 to 7 | `TestRestoredMemoryDoesNotReopenAClosedRing`, `TestFalseEvidenceOfARestoreLetsNoStaleDisksOverwriteTheRing`, `TestFailingTakeoversDoNotFillTheRing`, the design's 6, `TestBucketRestoredTogetherWithDisks` (an expected failure), `TestSourceAheadOfRestoredMemoryHaltsNothing`, `TestRestoreIsRevealedByTheBucket` |

`scripts/check-mutations.sh synchronous-` has 41 mutations of C1 to C5, T1 to T10, M1 to M3, O1 and O2, and each fails its test. Most end in a fork or an outage. These do not:

| Mutation | What its test asserts |
|---|---|
| `t2-fence-before-claim`, `t10-ignore-late-report`, both of M1 and of O2, `t4-ignore-halt-in-ring`, `o1-let-former-machines-claim` | Only the rule's own step. No fork was built for the first two. A poll gives the boot ID together with the head, so T5.2 usually acts before T10. The simulation runs no earlier release. |
| `t1-learn-boots-after-search`, `t7-ignore-closed-ring`, `t7-resume-from-closed-ring` | A fork, with `generation.json` restored too, so that only the ring decides. |

Two tests first passed under their mutation, or failed only by a reason code, because a second check stood behind the rule: the settings' revision, and the `CommittedSize` in the ring's own head.

## Random tests and the model

| Test | Seeds without a failure | Code |
|---|---|---|
| `TestRandomSynchronousFaults`, now also with detachments at any step | 4,000 | Before the fix of 11 |
| `TestRandomSynchronousOperations` | 5,000 | Before the fix of 11 |
| `TestRandomRestoresWithMemory` | 1,500 | After it |

Further seeds, 3,000, 1,500 and 1,200, then had one failure, which is finding 12.

The first runs of the operations also failed through the test's own operator. Past f stale disks, empty nodes report `ready`, because nothing shows that the shard exists. It now leaves the second fault model only while receipts are issued.

`mirror_takeover.pml` now lets an asynchronous shard close an open ring. With `MODES BUCKET_RESTORE OVERRIDE`, it has no violation in 320,434 states at three heads, and 1,119,215 at four.
For f = 2, a replacement among six nodes with a restored bucket has none in 769,763 states, at two heads and one epoch. With three heads and no restore, the search was stopped after 788,041 states and 300 s.
The model still lacks generations, so it could not have found 1 or 8, and timeouts, which caused 2. It has neither gaps nor `RebuildCounter`, which only adds refusals.

## Attempts that failed

| Attempt | Result |
|---|---|
| A tail of a higher epoch that does not extend an intact ring, to use T7's waiver | Reasoned: such a head follows its own claim. Only a term without a claim writes one, which is O2 or asynchronous memory. |
| A skipped read of the suffix that hides a divergent tail | Reasoned: the committed size that skips it also makes the ring behind. T7 then accepts the ring's own epoch, whose clones cannot commit, or a higher one. |
| Gaps, carried entries and issuers that only a duplicate has named | `checkBucket` reads every entry and issuer at each signature, on rings of 6 and 16 keys. It found nothing. |
| A renewal's inherited state, with a restored or emptied bucket | Reasoned: its claim is a compare-and-swap, and a conflict starts a search. |
| The early fence with an epoch that only the ring knows | Reasoned: the next takeover observes it, and a head that differs from the ring's choice ends the attempt. |
| An unclaimed generation of a `leaving` head that T6 continues synchronously | Reasoned: the record still has its parent, so the publisher's claim succeeds. |
| The hedged PUT | Reasoned: it is the same request, and only the same header acknowledges it. |
| Former machines after O1, once the shard has left and entered again | `RebuildCounter` is then lost, and they can depose their replacements. They cannot fork. |
