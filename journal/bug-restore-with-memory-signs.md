# A cluster that was restored with its memory signed before it asked the mirror

**Found by.** The test of [generations](generations.md), which counted 4 receipts on the forked tree before the halt.

**Cause.** No process restarts, so there is no cold start. Only the next publication revealed the later history.

**Fix.** After more than 4 s without a batch, by the monotonic or the wall clock, a sequencer reads the mirror before it cuts the next one. A takeover
does so if the adopted head is that old. On a conflict it fences again, because the mirror may only be ahead through a successor in its own cluster. If a
trusted majority still follows its epoch, the shard halts permanently.

**Alternatives.** Withholding only the commit would leave a head with a current timestamp on the members, and the next takeover would see no gap.
Waiting until the mirror answers would turn its outage into one of a running log.

**Remaining cases.** The fix is partial. If no clock advances before the next batch, the restored processes are identical to the originals. If the mirror does not answer
within 2 s, the shard signs. No real hypervisor was tested.

**Cost.** An interruption of over 4 s lasts one request to the mirror longer, and 2 s longer if the mirror is silent.

**Tests.** `TestRestoreWithMemorySignsNothingIfAClockAdvances`, `TestPausedClusterResumesWithOrWithoutMirror` and `TestPausedSequencerHaltsNothingBehindItsSuccessor`.
`TestRestoreOfAllMachinesWithMemory` counted 0 receipts in four runs on real processes. `TestUndetectedRestoreWithMemory` is the expected failure.
