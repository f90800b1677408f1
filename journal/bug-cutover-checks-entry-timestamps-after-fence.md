# A cutover checked entry timestamps after its fence

Found by an independent tester of migration.

**Symptom.** With an entry one hour ahead, the dry run passed, and neither log served after the fence.

**Cause.** The dry run received only the checkpoint.

**Fix.** It also receives the latest timestamp of the unsealed entries.

**Related code, cost and limits.** Unpublished entries are still seen only after the fence. Nodes of earlier releases ignore the new field.

**Test.** `TestCutoverChecksEntryTimestampsBeforeFence`.
