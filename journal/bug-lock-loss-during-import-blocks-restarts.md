# After the loss of an external lock during an import, a restarted node never served

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The lock was wiped or restored between `import copy` and the cutover. `status` advised `recover`, which failed, and a restarted node stayed `recovering` until the next `import copy`.
- **Cause:** The members held a promise for the reserved shard, which rightly keeps a node from taking the shard for absent. `recover` rebuilt a record only from a created head.
- **Fix:** For a shard with `imported: true` that has only promises, `recover` repeats the reservation, with the same proof of absence as `import copy`.
- **Limits:** After a restore of the lock, this too needs `recover`.
- **Test:** `TestRecoverRestoresTheReservationOfAnImport`. `TestReservationOfAnImportReturnsAfterARestoreOfTheLock` is the expected failure for a restore.
