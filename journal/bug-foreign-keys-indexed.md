# The deduplication index took and kept another tree's keys

- **Found by:** A developer, as the remainder of [the foreign segment](bug-foreign-segment-served.md).
- **Symptom:** During an import, a node returned the keys of another tree's copy. An index with such keys after its first entries missed logged certificates, which could then be logged again.
- **Cause:** A shard that is not created has no published roots. The index compared only one early entry with the log.
- **Fix:** Until the shard is created, a copy's keys are read only if f+1 hosts have its root. After each start and after an import, the index looks up every unsealed entry and one entry of each segment, and is rebuilt after a miss.
- **Rejected:** A check only of files without a verification record, because a copy that an abandoned import has uploaded has one. A comparison of all keys costs as much as a rebuild.
- **Cost:** During an import, one round of requests per segment and node, and the index waits while a segment has fewer than f+1 live copies. After a start, one read per segment, at most 256 a second.
- **Still open:** The store answers meanwhile, so a false miss is possible until the comparison arrives at the segment (`TestIndexWithForeignKeysAnswersNoMissBeforeItsComparison`, an expected failure).
  Withholding answers would make each start take minutes, and one lost segment would stop all submissions. It samples one partition of each segment, so foreign keys in only some partitions may take several starts to find.
- **Test:** `TestForeignSegmentIsNotReadDuringAnImport`, `TestIndexWithForeignKeysIsRebuilt`.
