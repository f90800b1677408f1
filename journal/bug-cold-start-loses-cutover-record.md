# After a cold start, a repeated cutover refused the source that it had fenced

Found by an independent tester of migration, as a variant of [the refused repetition](bug-repeated-cutover-refused.md).

**Symptom.** All nodes were killed directly after the fence. The repetition waited 2 minutes and reported a stale copy. Neither log accepted submissions.

**Cause.** A cold start of the embedded lock does not keep the import's state, including the record that the source had been running.

**Fix.** [The fence's marker holds that proof](bug-repetition-accepts-fenced-copy.md), so a repetition needs no state of the cluster.

**Test.** `TestCutoverIsRepeatableAfterColdStart`. In the tester's script, the repetition now takes 2 s.
