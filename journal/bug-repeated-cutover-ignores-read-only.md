# A repeated cutover ignored `--read-only`

Found by an independent tester of migration.

**Symptom.** The repetition reported success although the shard stayed active, or stayed frozen.

**Cause.** For an existing shard, only the trees were compared.

**Fix.** The lock's head must be active, frozen or pinned as the command asks. The check precedes the fence.

**Related code, cost and limits.** `createShard` accepted a concurrent creation in the same way, and has the same check.

**Test.** `TestRepeatedCutoverComparesLifecycle`.
