# A cluster that was restored with its memory signed before it asked the mirror

**Found by.** The test of [generations](generations.md), which counted 4 receipts on the forked tree before the halt.

**Cause.** No process restarts, so there is no cold start. Only the next publication revealed the later history.

**Fix.** After more than 4 s without a batch, by the monotonic or the wall clock, a sequencer reads the mirror before it cuts the next one. A takeover
does so if the adopted head is that old. On a conflict it fences again, because the mirror may only be ahead through a successor in its own cluster. If a
trusted majority still follows its epoch, the shard halts permanently.

**Alternatives.** Withholding only the commit would leave a head with a current timestamp on the members, and the next takeover would see no gap.
Waiting for the mirror after every gap would stop a log that has only lost its lock for a while.

**Second fix.** The first one signed if the mirror was silent or behind. A gap between two of the node's own ticks distinguishes a suspension from other outages.
A node that has seen one since the shard last advanced now signs only with an answer from a [current](bug-cold-start-ahead-of-mirror-forks.md) mirror, or for `tilelog recover`.
It ends its term, so that a node that kept running can take over. An independent tester of outside evidence found that two suspended standbys then alternated and excluded
the third, so they now back off for another standby's turn (`TestSuspendedNodesLeaveTheTakeoverToOneThatKeptRunning`). The same tester forked the log by suspending
one node 6 s before the others, which then saw a later head. A head from over 4 s before the suspension's end now counts too (`TestNodeThatWasSuspendedFirstWaitsForTheMirrorToo`).
The check also ignored a conflicting generation record if the read of the mirror's
`checkpoint` failed. It now reads only the record.

That tester also suspected that a batch which was only in memory at the suspension is committed without the check, and the simulation confirmed it. Its commit now waits too
(`TestBatchInMemoryAtASuspensionWaitsForTheMirror`). A swap that had already started needs no check, because its batch is on the disks that any copy has.

An independent tester of those fixes showed that fork on real processes, and a regression: a clock that was briefly a day fast left its node "suspended" for a day, so a later outage
of the mirror and the lock needed `recover`. The end of a suspension now follows a clock that steps back (a case of `TestSilentMirrorStopsNoNodeThatKeptRunning`).

**Third fix.** A sequencer node that started after the restore had seen no suspension, and signed if the mirror was silent. Members now read their clocks every second, and report a suspension in their polls.
A sequencer node keeps each member's first report, and acts as if it had been suspended if more than f members were. Later reports do not count, because a node that kept running shows that not every machine was restored.
The age of the last heartbeat could not replace the timer: it is also high after an outage of all sequencer nodes, which must not need the mirror. All cases of
`TestRestartedSequencerNodeWaitsForTheMirrorOfSuspendedMembers` signed before. Members of earlier releases report nothing.
An independent tester of that fix forked the log with one member that was suspended 6 s before the others, because its report covered only its own head. It now covers every head from over 4 s before the report.

**Remaining cases.** If no clock advances before the next batch, the restored processes are identical to the originals. No real hypervisor was tested.

**Cost.** An interruption of over 4 s lasts one request to the mirror longer, and 2 s longer if the mirror is silent. If the sequencer nodes are suspended for over 4 s during
an outage of the mirror, writes stop until an operator acts, or until the mirror returns if it was current.

**Tests.** `TestRestoreWithMemorySignsNothingIfAClockAdvances`, `TestPausedClusterResumesWithCurrentMirror` and `TestPausedSequencerHaltsNothingBehindItsSuccessor`.
For the second fix: `TestSuspendedClusterWaitsForMirrorOrRecover`, `TestSuspendedClusterAheadOfTheMirrorWaitsForRecover`, `TestSilentMirrorStopsNoNodeThatKeptRunning` and `TestDamagedCheckpointHidesNoGenerationRecord`.
`TestRestoreOfAllMachinesWithMemory` counted 0 receipts in four runs on real processes. `TestUndetectedRestoreWithMemory` is the expected failure.
