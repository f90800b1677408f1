# A foreign segment was served and indexed

- **Found by:** An independent tester of storage.
- **Symptom:** A starting node served tiles of another tree, and logged resubmitted certificates again.
- **Cause:** Only the scrubber compared a file's root with the published one.
- **Fix:** No tile or key is read before that comparison. Its result is stored with the file's inode and creation time, so later starts need no write set, and a restored record covers no restored file.
- **Failed attempt:** At first, the rename of a damaged copy invalidated its record, so its intact tiles needed the write set.
- **Elsewhere:** Reads for peers, the page cache path and damaged copies use the same check. An import and an existing index needed [two more checks](bug-foreign-keys-indexed.md).
- **Cost:** Each uncached read also reads the record. The first read of a restored or upgraded file needs one member of the write set.
- **Test:** `TestForeignSegmentIsNeverRead`, `TestOnlyVerifiedFilesAreReadWithoutTheWriteSet`.
