# The deduplication index took and kept another tree's keys

- **Found by:** A developer, as the remainder of [the foreign segment](bug-foreign-segment-served.md).
- **Symptom:** During an import, a node returned the keys of another tree's copy. An index with such keys after its first entries missed logged certificates, which could then be logged again.
- **Cause:** A shard that is not created has no published roots. The index compared only one early entry with the log.
- **Fix:** Until the shard is created, a copy's keys are read only if f+1 hosts have its root. After each start and after an import, the index looks up every unsealed entry and one entry of each segment, and is rebuilt after a miss.
- **Rejected:** A check only of files without a verification record, because a copy that an abandoned import has uploaded has one. A comparison of all keys costs as much as a rebuild.
- **Cost:** During an import, one round of requests per segment and node, and the index waits while a segment has fewer than f+1 live copies. After a start, one read per segment, at most 256 a second.
- **Second fix:** The store answered until that comparison arrived at the foreign keys. Two trees that have diverged differ in their last entries, so a partition now reports no miss, and is not extended,
  until it has the log's last entries below its watermark, up to 1,024. A partition that is ahead of the checkpoint answers only up to the checkpoint.
  After a crash or an import, that costs a read of one segment's keys per shard; the delay was not measured. A replica answers nothing while that segment is unavailable.
- **Still open:** Foreign keys that are followed by the log's own, because an earlier release or a second import has extended the store, are found only in the background (`TestIndexWithForeignKeysBeforeOwnKeysAnswersNoMiss`, an expected failure).
  Withholding answers until then would make each start take minutes, and one lost segment would stop all submissions. It samples one partition of each segment, so foreign keys in only some partitions may take several starts to find.
- **Test:** `TestForeignSegmentIsNotReadDuringAnImport`, `TestIndexWithForeignKeysIsRebuilt`, `TestIndexWithForeignKeysAnswersNoMissBeforeItsComparison`, `TestIndexOfALongerTreeAnswersOnlyForTheCommonPrefix`.
