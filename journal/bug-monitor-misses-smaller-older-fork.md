# `monitor --once` does not always record a smaller, older fork

**Found by** an independent tester of the clients, with a saved checkpoint of size 5, one URL that served that tree, and another that served a fork of size 2 with an older timestamp.
Each run exited 1, but 6 of 30 said only that the tree was behind the saved checkpoint, and wrote no `.conflict` file.

**Cause.** A saved checkpoint has no source of tiles. If the fork's URL answers first, its comparison is abandoned, and a single run does not repeat it.
With only the fork's URL, no tiles can prove the conflict.

**Open.** No fix was tried, for lack of time. Repeating the abandoned comparisons at the end of a run should suffice.

**Test.** `TestMonitorRecordsAnOlderForkThatAnswersFirst` is an expected failure. It also shows that the next round of a continuous monitor detects the fork.
