# A former, smaller write set signed after two restores

**Found by.** A review of the documented limits.

**Symptom.** `write_set_size` was raised to 5 while one member was down. Restoring the lock and the other two disks then forked the shard in the
simulation, although f was 2.

**Cause.** A cold start asked only the write set that its disks named. That set of three tolerates one stale disk.

**Fix.** Every cold start probes up to 64 storage nodes for a later head. If most members' files have a larger size than the disks, it waits for every
storage node, or for `recover`.

**Alternatives and other code.** The fix is partial. If the files are restored too and no newer member answers, the former set sees an ordinary power
cut, after which it must resume. Only outside evidence prevents that fork.

**Second fix.** That argument did not cover a third member whose file has the new size: one newer file is a reason to look further. Such a cold start now waits for every
known storage node. It does not require further hosts, because that file may be wrong. If all three hosts have their old files and disks, they are exactly as after
a power cut before the change. Waiting then would make every cold start depend on every storage node.

**Third fix.** After an unrelated change of the schedule, the second fix's test forked. The probe had found the successor, but the three former members answered the fence first, and
formed a quorum by their own head. A cold start's quorum now includes every follower whose poll has shown a later head.
`TestFormerSmallerWriteSetWaitsForSlowFenceOfItsSuccessor` forked before.

A further review found no other evidence on the three hosts, whose disks, files and lock all predate the change. A sequencer node that kept running [now prevents the fork](bug-observed-commit-ignored.md) if it answers in time.

**Cost.** While one member's file has a larger size, a cold start with a silent storage node needs `recover`. Any cold start waits about 1 s for a storage node that neither answers nor refuses, and is not yet marked as down.

**Tests.** `TestFormerSmallerWriteSetWaitsForOtherStorageNodes` and `TestFormerSmallerWriteSetWithRestoredFilesFindsItsSuccessor`.
`TestOneNewerFileKeepsFormerSmallerWriteSetWaiting` forked before the second fix. `TestFormerSmallerWriteSetWithRestoredFilesStartsAlone` is the expected failure.
