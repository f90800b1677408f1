# Concurrent importers could hide a rollback of the lock

Found by a review of the code; the test below then reproduced it.

**Symptom.** An importer recorded a segment whose issuers the lock had lost, so the cutover would not have copied them.

**Cause.** Each write required the last issuer key to exist. Keys were derived from their content, so another importer could have written the same one earlier.

**Fix.** Each key is random.

**Related code, cost and limits.** Concurrent importers may store a fingerprint more than once. The bug was reproduced with a model of etcd, not with real processes.

**Test.** `TestConcurrentImporterHidesNoRollback`.
