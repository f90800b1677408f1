# A repeated cutover refused the source that it had fenced

Found by an independent tester of migration, as a regression of the [check for copies](bug-cutover-accepts-recent-copy.md).

**Symptom.** After a failure directly after the fence, the repetition waited 2 minutes for a checkpoint and reported a stale copy. Neither log accepted submissions.

**Cause.** The record that the source had been running was written after the fence.

**Fix.** It is written before the fence. A repetition skips the wait if the source's checkpoint is no older than the record, and the source has the fence's marker.

**Rejected.** The record alone would admit a copy after a fence that had failed. The marker alone would admit an old copy that was fenced in a rehearsal.

**Later.** That record [admitted a fenced copy](bug-repetition-accepts-fenced-copy.md), and a line in the marker has replaced it.

**Test.** `TestCutoverIsRepeatableAfterFailureDirectlyAfterFence`.
