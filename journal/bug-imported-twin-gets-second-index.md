# Open: the later of two imported precertificates with one key gets a second index

**Found by** an independent tester of [the comparison of precertificates](bug-resigned-precertificate-moves-imported-index.md).

**How it showed.** TesseraCT logged a canonical precertificate, and then its twin with an explicit `critical FALSE`. It re-encoded both to one TBSCertificate. After the cutover, the twin's resubmission added an entry.

**Cause.** The index keeps only the lowest entry of a key. That entry has the other precertificate, so the twin looks new.

**Rejected.** Accepting the lowest entry would give [a new precertificate another one's receipt](bug-new-precertificate-gets-other-receipt.md). Distinguishing the two cases needs every entry of a key, which is another format of the index; that was not attempted.

**Test.** `TestSecondImportedPrecertificateWithOneKeyGetsNoNewEntry` is an expected failure.
