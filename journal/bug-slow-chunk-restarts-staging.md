# One slow chunk restarted the staging of an import

Found by a review of the code; the test below then reproduced it.

**Symptom.** A chunk that took over 2 s failed the attempt, after the fence.

**Cause.** Chunks of 2 MiB had the timeout of an ordinary append.

**Fix.** A chunk has 20 s. A retry within 2 s would never succeed on a slow link.

**Related code, cost and limits.** A member that hangs during the staging is noticed up to 18 s later.

**Test.** `TestSlowChunkDoesNotRestartStaging`.
