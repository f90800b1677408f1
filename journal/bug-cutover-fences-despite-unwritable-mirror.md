# A cutover fenced its source although the mirror refused writes

Found by an independent tester of migration.

**Symptom.** The dry run passed, and the first commit then waited for the mirror forever.

**Cause.** The dry run only read the mirror.

**Fix.** It runs the probe of conditional writes, without its cache. It claims no generation.

**Related code, cost and limits.** That costs four or five PUT requests. A rebuild claims no generation, and skips the probe.

**Test.** `TestCutoverChecksMirrorWritesBeforeFence`.
