# A remounted volume was taken for a restore

**Found by** an independent tester of the core. A volume failed, was unmounted at once, and returned 5 s later. The node waited for an operator; f1036ee recovers unaided.

**Cause.** The wait after a restore under a running node saw a missing marker. It ends only when this boot's marker returns, but the process's open files kept the failed file system, or the last rename was lost.

**Fix.** A node whose mount point is gone restarts, and the next boot waits for the volume and checks its marker as usual. A volume that returns between two checks, with an earlier marker, still needs the operator.

**Test.** `TestUnmountedVolumeIsNoRestore` failed before.
