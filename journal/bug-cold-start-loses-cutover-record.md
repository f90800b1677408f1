# After a cold start, a repeated cutover refuses the source that it has fenced

Found by an independent tester of migration, as a variant of [the refused repetition](bug-repeated-cutover-refused.md). **It is open.**

**Symptom.** All nodes were killed directly after the fence. The repetition waited 2 minutes and reported a stale copy. Neither log accepted submissions.

**Cause.** A cold start of the embedded lock does not keep the import's state, including the record that the source had been running.

**Not attempted.** The fence's marker could hold that proof. `--final-checkpoint`, which the error names, completes the cutover.

**Test.** `TestCutoverIsRepeatableAfterColdStart` is an expected failure, and checks that remedy.
