# Open bugs in which a safe and an unsafe history look the same

A review of the documented limits listed these. In each, the nodes see the same state in two histories, and the manual requires
opposite behavior in them. The arguments are reasoned, not machine-checked. Each test asserts the desired behavior and is expected to fail.

| Bug | The history that looks the same | A fix would need | Test |
|---|---|---|---|
| `recover` forks if one member is absent, and another and the lock were rolled back to a time that the third had not passed. | The power failed at that time, and the absent host is lost. | Never recovering without a member. | `TestRecoverWithAbsentAndRolledBackMembers` |
| All disks are rolled back into the last second. | A power cut at that time. | Receipts that wait for the mirror. | `TestRollbackOfAllDisksIntoUnrecordedTime` |
| All disks are rolled back into the first 10 s of an outage of the mirror, or copied then. | A power cut with a healthy, slow mirror. | An operator after every power cut. | The same, and `TestCopyBesideOriginalThatUpdatesNoMirror` |
| With only witnesses, a copy and its original both sign. | A power cut. A witness cosigns an unchanged tree for both. | Receipts that wait for a witness. | `TestCopyBesideOriginalThatUpdatesNoMirror` |
| A shard that is rebuilt from the mirror lacks its last receipts. | The cluster was lost before them. | Receipts that wait for the upload. | `TestLostClusterIsRebuiltReadOnlyFromTheMirror` |
| Writes wait for an absent member, a silent or lagging mirror, a witness with a false size, or the other member of a pair. | The first row, a running copy, a real rollback, and a partition. | Accepting those forks. | `TestWritesResumeWithoutUnverifiableParty` |

The first row's argument overlooked the memory of sequencer nodes that kept running, which [now counts](bug-observed-commit-ignored.md). In its test, every process has restarted.

The third row first covered the whole outage. That was a choice, not an impossibility, and such a cold start [now waits](bug-cold-start-ahead-of-mirror-forks.md).

A second review tried these ways around the other arguments, on paper.

| Attempt | Why it fails |
|---|---|
| Let a current mirror replace the absent member, so that `recover` is unnecessary. | One stale disk from the last second suffices for a fork, which the fault model must tolerate. |
| Let `recover` require a current mirror. | It narrows the first row to the last seconds, but a site that has lost a host and its network could then never resume. A mirror that is ahead already refuses it. |
| Ignore a witness's larger size beside a current mirror. | The witness may have seen the last second, which is exactly the rollback that the mirror misses. |
| Halt on a witness's refusal, to stop one of two copies. | Both have signed by then, and one faulty witness would end the log. |
| Let a cold start claim its generation from a witness, with a later checkpoint of the same tree. | A witness compares only sizes and roots, so it accepts both copies. |
| Rebuild the last entries from the generation record or a witness. | They hold only a root. |
| Let the survivor of a pair continue after a claim in the mirror. | Its receipts would be on one disk, and a restore of that disk into the last second would fork. |
