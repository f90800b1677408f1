# A cutover accepted a recent copy of the source

Found by the developers, as a known issue.

**Symptom.** A snapshot under 2 minutes old was fenced and imported while the original kept signing.

**Cause.** Only the checkpoint's age distinguished a copy.

**Fix.** The source must publish a new checkpoint, or extend `--final-checkpoint`, whatever its age.

**Related code, cost and limits.** A cutover waits for one checkpoint before its fence, up to 30 s for an idle TesseraCT. A log that was just stopped now needs `--final-checkpoint`, and the tests with static sources pass it. [A continuously synchronized copy](bug-cutover-accepts-synchronized-copy.md) needed another check.

**Test.** `TestCutoverRefusesRecentCopyOfTheSource`.
