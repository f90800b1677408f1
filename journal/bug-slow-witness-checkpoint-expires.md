# A slow witness left gaps in `checkpoint.witnessed`

**Found by** an independent tester of outside evidence.

**How it showed.** The only witness cosigned every request in 4.5 s, within the timeout of 5 s, while the tree grew. 18 of 160 reads got 503.
None did with a latency of 0.5 s, or with f1036ee.

**Cause.** Two fixes combine. A busy witness next gets [the common checkpoint](bug-slow-witnesses-never-merge.md), which is already up to 3 s old.
Its successor is cosigned 9.5 s later, but the collector now discards a checkpoint at an age of 10 s.

**Fix.** The publisher skips the common checkpoint if it would expire before its successor is cosigned, judging by the last attempt's duration.

**Cost.** Witnesses that each take over 3 s may again cosign different checkpoints.

**Test.** `TestSlowWitnessAlwaysHasARecentCheckpoint` was an expected failure: in virtual time, 16 of 160 reads found no checkpoint.
