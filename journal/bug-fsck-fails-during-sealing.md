# `fsck` failed while a segment was being sealed

Found by an independent tester of migration.

**Symptom.** It reported two of three copies of the newest segment.

**Cause.** Members trim after the second copy, and `fsck` then required three at once.

**Fix.** If copies are missing, `VerifyCopies` waits while a node reports that it is sealing the segment, and then counts again.

**Related code, cost and limits.** One failed read of the write set also counted as trimming, and is now retried. A node that stopped seconds ago is still reported as not checked.

**Test.** `TestVerifyCopiesWaitsForSealing`.

The test failed once under the race detector, after 43 s. Either a status call exceeded 1 s and counted as "not sealing", or the transfer exceeded the sealer's 15 s; which is unknown.
The call now has 10 s, and the test raises the sealer's timeout. An independent review rejected a first remedy, which skipped the test under the detector.
