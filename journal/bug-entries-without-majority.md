# get-entries refused committed entries without a majority

**Found by.** Independent testers of the public API and of storage.

**How it showed.** It answered 503 if `end` was beyond the tree, and for every range after a restart, while the same entries were served as
tiles.

**Cause.** A failed checkpoint read failed the request.

**Fix.** After that failure, `end` is limited to the known size. If `start` is beyond it too, the tile's sources decide. Only a majority's
checkpoint gives 400.

**Cost and limits.** Proofs still need a checkpoint.

**Test.** `TestGetEntriesNeedsNoMajorityForCommittedEntries`.
