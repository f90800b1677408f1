# Two standbys that could not check the outside evidence excluded the others from a cold start

**Found by** a developer, who followed a tester's lead about [suspended standbys](bug-restore-with-memory-signs.md).

**How it showed.** In the simulation, the first two standbys could not reach the mirror, or their files lacked it. After a power cut, the third did not start the shard within the 20 s and 5 s tested.

**Cause.** A failed takeover delayed its node for only one other node's turn, so the two alternated. Each fence restarted the later standbys' wait.

**Fix.** A takeover that fails at its outside evidence or its claim leaves a turn to every other healthy standby. Other failures keep the short delay, because they occur in ordinary failovers.

**Cost.** By calculation, a cold start that waits for the mirror retries every 2 to 3 s on each of three nodes, instead of every second on two. It was not measured on real processes.

**Tests.** `TestOnlyStandbyThatReachesTheMirrorCompletesTheColdStart` and `TestTwoFilesWithoutMirrorExcludeNoStandbyFromTheColdStart` failed in 5 of their 12 cases.
