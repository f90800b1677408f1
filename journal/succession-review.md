# Review of succession, settings, clocks, generations and pipelining

The aim was to break the new safety rules with schedules that no earlier test had, inside the fault model. No schedule forked the
log. Five found other faults. Each of those tests failed before its fix. Unless stated, the tests are in
`internal/testkit/simulation/interruption_test.go`. None ran on real processes.

## Faults

| Schedule | Result | Fix |
|---|---|---|
| A cold start stores its generation on one disk and is interrupted. A second one claims that generation and is interrupted too. The disk is then emptied. | The mirror held a generation that no disk had, so the shard halted for good. 3 of 250 random seeds halted too. | A cold start claims its predecessor's generation only if a majority holds it, and otherwise replaces it. 1,500 seeds pass. |
| A member has queued an append that replaces uncommitted entries. Before its fsync ends, a reader writes back a later epoch's checkpoint of the replaced entries. This needs five members (`replica/change_test.go`). | The member served the replacing entries as published, against I4. | Applying a change withdraws the publication of entries that it replaces. |
| Two members propose the same `freeze_at` with different revisions, as after a change of the roots and one restart. The third is down. | They formed no majority, so receipts continued after `freeze_at`. | Equal values count together, at the highest revision that a majority has reached. |
| The node that creates a shard is the only one with `write_set_size: 1`. | The creation succeeded. Its own file chose the write set, and is a majority of that set. | A creation is refused if at least half of the storage nodes' files have a larger size. |
| A sequencer accepts no peer connections but has 100 submissions/s. Each standby's calls take 70 ms. | The record changed between every read and swap of a claim. A variant at 500/s had no takeover in 15 s. | After more conflicts than swaps can be in flight, the claimant fences the members. |

Options that were rejected on paper:

- Replicating an interrupted generation before its claim never halts. But a takeover that follows would sign with that
  generation, and two copies of a cluster could share it. A halt is better than a fork.
- Delaying a publication while a change is queued leaves a race between the check of the head and its queueing.
- Fencing before every claim lets two standbys with the same epoch counter block each other in an ordinary failover.

One halt remained. A claim is sent, the cluster loses power, and a disk with the generation is restored. If the mirror executes
that request only after the next cold start has read the record, the shard halted. [Generations](generations.md#a-delayed-claim) has the fix, which replaced the one in the first row.

## Schedules that passed

| Rule | Schedule |
|---|---|
| Succession, readiness | All three members are replaced. Two are restored in turn from a random step of the change on, with or without the lock. Then the power fails, and the third and the lock are restored (100 seeds). |
| Succession | A former member stays isolated and trusted with its own copy of the lock. Another is emptied and becomes ready, the third is restored, and `recover` runs while the successors are down. |
| Clocks, settings | Two of five nodes have the same wrong clock and the same wrong file. After a power cut, `recover` runs without two of the correct nodes. |
| Pinned checkpoint | A rebuilt shard publishes no signed checkpoint under the random faults (100 seeds). |
| Pipelined swaps | On a real etcd, a swap with two expected values replaces either, but no foreign or absent record (`lock/expected_test.go`). |
| Shared journal | `TestRandomFaults` passed 4,000 seeds with members that use `HandleRound` and fsyncs of up to 3 s. That was a temporary change to the simulation. It is too coarse to be relied on for the second fault above, which was found by reading. |

The simulation's readiness corresponds to `serving`. The disk verification that separates `ready` from it got no new schedule.

## Existing fault tests that changed

| Test | Verdict |
|---|---|
| `TestRecoverFromOneOfTwoMembers` | Its mechanism was removed, because it forked. `TestRecoverGivesPairNoSuccessorWithoutBothMembers` and `TestStoredWriteSetOfOneMemberGrows` keep its other assertions. |
| Balancing, batch interval and gRPC compression tests | Their mechanisms were removed. The tests of wrong clocks, resignation and pinning moved to `placement_test.go`, with limits at least as strict. |
| `TestStarvedNodeHandsShardsOverWithBackoff` | Its mechanism was removed. The successor calls `MarkSlow` itself, so the simulation no longer checks that a starved sequencer is detected within 3 s. |
| `TestRenewalSuspendsAppendsOnlyForFences` | Its setup was eased: it uses the production limit of unpublished bytes. The asserted bound is unchanged, and the small limit was not its subject. Accepted. |
| The simulation's issuer check | It now tolerates a read that reports corruption, as the check of entries always did, because issuers moved to disk. A missing issuer still fails. Accepted. |
| `TestLostClusterIsRebuiltReadOnlyFromTheMirror` | Stricter. The history check moved before the loss, since the test now loses an entry on purpose; `fsck` follows the rebuild. |
| `TestOpenRefusesAnotherLogsWAL` | It is narrower on purpose: a WAL without a head belongs to no log. |
| `TestCCADBUpdates` | An unusable row is now skipped on purpose, and a new test requires the warning. |
| `TestConnectionLimitClosesLongestIdle` | The limiter was replaced. Four tests cover its eviction order and leaks. |
| `TestOnlySignedProofHalts`, disk faults and bit flips in the simulation | Stricter: they have more cases and cover more files. |
| All others | Only signatures, paths or format versions changed, or assertions were added. |

## The README's cluster through a failover

`tilelog dev` ran at 3,000/s for 40 s, with the load generator on the same 8 cores, and its sequencer was killed after 20 s. Both runs passed `verify-history`.

| Machine | Receipts | Refusals | Longest write gap |
|---|---|---|---|
| Otherwise idle | 120,459 of 120,459 | 0 | 0.36 s |
| Load average 32 to 48 | 119,730 of 119,730 | 1,188 | 0.91 s |

## Second review: publication, imports and interrupted generations

No schedule forked the log or lost a receipt. These are in `internal/testkit/simulation/publication_test.go`, and pass.

| Rule | Schedule |
|---|---|
| The successor releases joint batches | All three members are replaced, and one misses the joint heads. A reader that knows only the former write set returns nothing until it reaches a majority of the successor. |
| The same, with delegated publications | Appends and publications are delayed per member during a change. Receipts start reads from the first and from the latest head (100 seeds). |
| Delegated publication | The sequencer or the caller is restored at each step, while the third member reads. |
| An import's first commit, interrupted generations | With delayed claims, the power fails at a random step of a cutover, one member is emptied, and the lock is restored (100 seeds). |

The first two fail if a reader ignores later heads, and the second also if a publication is delegated without a majority.
The rule for a node that was ready before it joined was only read, and got no new schedule.

One schedule found a fault that is older than these rules: a checkpoint read can return less than an earlier one.

1. A answers a read with the write set A, B, C. The write set then changes to A, C, D.
2. B misses those heads, but is the only member to receive a checkpoint of size 7. It answers the read with that checkpoint and its old head.
3. The read writes the checkpoint back to A, whose acknowledgement has no head, and returns size 7.
4. A later read from C and D returns size 5.

The acknowledgement now carries the member's head, and the read follows it. The schedule is `TestReadThatSpansWriteSetChangeIsNotFollowedByOlderCheckpoint`.
A million random seeds had not found it.
