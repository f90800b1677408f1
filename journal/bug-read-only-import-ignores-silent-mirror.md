# A rebuild ignored a silent mirror

Found by an independent tester of migration.

**Symptom.** A rebuild from an older copy permanently pinned 561 of the mirror's 1,108 entries.

**Cause.** `checkPinnedTree` discarded the error of the mirror. A damaged generation record also hid a readable checkpoint.

**Fix.** The mirror's checkpoint must be readable. It is reported even if the generation record is not, and a silent witness still blocks nothing.

**Related code, cost and limits.** A node whose file lacks the mirror skipped the comparison too, so the sources are now compared with those of the other nodes. A rebuild waits for the mirror, or for its removal from the cluster file.

**Test.** `TestPinnedImportWaitsForMirror`, `TestUnreadableGenerationRecordHidesNoCheckpoint`.
