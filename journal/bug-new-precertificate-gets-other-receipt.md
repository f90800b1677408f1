# A new precertificate got the receipt of its canonical twin

**Found by** an independent tester of [the previous fix](bug-duplicate-gets-other-encodings-index.md), which was incomplete. If the canonical encoding was logged first, the other got its receipt.
Concurrent requests got two indexes. No release had the cause.

**Cause.** A hit for a re-encoded TBSCertificate was taken for an import of the same precertificate.

**Fix.** Such a hit counts only if the logged entry has the submitted precertificate's bytes, also for rejected chains. Limiting hits to the imported range would need that size in every head.

**Test.** `TestPrecertificateDoesNotGetReceiptOfAnotherPrecertificate` failed before. `TestImportedPrecertificateKeepsItsIndex` now imports the real precertificate instead of one byte.
