# A failed read-only import let a cutover fork the log

Found by an independent tester of migration.

**Symptom.** After an interrupted `--read-only` import of an old copy, an ordinary cutover accepted that copy and issued conflicting receipts.

**Cause.** The import recorded the checkpoint as fenced, although it had neither fenced the source nor checked its age. That record exempts a repetition from the check.

**Fix.** Only a cutover that has seen the source running, and fenced it, writes the record. It has a new key, because records of earlier releases prove nothing. The error no longer claims a fence.

**Related code, cost and limits.** No other state of an import replaces a check of the source's age. A cutover that an earlier release left unfinished needs `--final-checkpoint`. An earlier release's `import` refuses the new key with an error.

**Test.** `TestFailedReadOnlyImportDoesNotVouchForStaleCopy`; `TestCutoverOfRunningSourceIsRepeatableWithoutFinalCheckpoint` covers the valid use.
