# Open bugs in which a safe and an unsafe history look the same

A review of the documented limits listed these. None was fixed. In each, the nodes see the same state in two histories, and the manual requires
opposite behavior in them. The arguments are reasoned, not machine-checked. Each test asserts the desired behavior and is expected to fail.

| Bug | The history that looks the same | A fix would need | Test |
|---|---|---|---|
| `recover` forks if one member is absent, and another and the lock were rolled back to a time that the third had not passed. | The power failed at that time, and the absent host is lost. | Never recovering without a member. | `TestRecoverWithAbsentAndRolledBackMembers` |
| All disks are rolled back into the last second. | A power cut at that time. | Receipts that wait for the mirror. | `TestRollbackOfAllDisksIntoUnrecordedTime` |
| All disks are rolled back into an outage of the mirror, or a copy starts while the original cannot reach it. | A power cut during that outage. | An operator after every such power cut. | The same, and `TestCopyBesideOriginalThatUpdatesNoMirror` |
| With only witnesses, a copy and its original both sign. | A power cut. A witness cosigns an unchanged tree for both. | Receipts that wait for a witness. | `TestCopyBesideOriginalThatUpdatesNoMirror` |
| A shard that is rebuilt from the mirror lacks its last receipts. | The cluster was lost before them. | Receipts that wait for the upload. | `TestLostClusterIsRebuiltReadOnlyFromTheMirror` |
| Writes wait for an absent member, a silent mirror, a witness with a false size, or the other member of a pair. | The first row, a running copy, a real rollback, and a partition. | Accepting those forks. | `TestWritesResumeWithoutUnverifiableParty` |

The third row is a choice, not an impossibility. A cold start whose disks are far ahead of the mirror could wait for `recover`. But a site often loses its
network before its power, and the manual promises that such a cluster resumes unaided, also on a current witness beside a lagging mirror.
