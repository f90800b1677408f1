# `monitor --once` does not always record a smaller, older fork

**Found by** an independent tester of the clients, with a saved checkpoint of size 5, one URL that served that tree, and another that served a fork of size 2 with an older timestamp.
Each run exited 1, but 6 of 30 said only that the tree was behind the saved checkpoint, and wrote no `.conflict` file.

**Cause.** A saved checkpoint has no source of tiles. If the fork's URL answers first, its comparison is abandoned, and a single run does not repeat it.
With only the fork's URL, no tiles can prove the conflict.

**Fix.** A single run repeats the abandoned comparisons at its end, with the same checkpoints, because a load balancer could answer a second request from another tree. A continuous monitor compares again in its next round.
An independent tester of that fix found that a consistent, lagging URL still failed 27 of 120 runs, because only a conflict was used. It now passes if no other check has failed (`TestRunOncePassesALaggingCopyThatAnswersFirst`).

**Test.** `TestRunOnceRecordsAnOlderForkThatAnswersFirst` got only the error about the saved checkpoint before.
