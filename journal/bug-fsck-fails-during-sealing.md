# `fsck` failed while a segment was being sealed

Found by an independent tester of migration.

**Symptom.** It reported two of three copies of the newest segment.

**Cause.** Members trim after the second copy, and `fsck` then required three at once.

**Fix.** If copies are missing, `VerifyCopies` waits while a node reports that it is sealing the segment, and then counts again.

**Related code, cost and limits.** One failed read of the write set also counted as trimming, and is now retried. A node that stopped seconds ago is still reported as not checked.

**Test.** `TestVerifyCopiesWaitsForSealing`.
