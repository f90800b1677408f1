# The later of two imported precertificates with one key got a second index

**Found by** an independent tester of [the comparison of precertificates](bug-resigned-precertificate-moves-imported-index.md).

**How it showed.** TesseraCT logged a canonical precertificate, and then its twin with an explicit `critical FALSE`. It re-encoded both to one TBSCertificate. After the cutover, the twin's resubmission added an entry.

**Cause.** The index keeps only the lowest entry of a key. That entry has the other precertificate, so the twin looked new.

**Fix.** In that case the submit node searches the later entries for the key: one block of each segment's sorted keys, and then the write set. It keeps its position, so a retry resumes a search that outlasts the request.

**Rejected.** Accepting the lowest entry would give [a new precertificate another one's receipt](bug-new-precertificate-gets-other-receipt.md). An index with every entry of a key is another format.

**Cost and limits.** Such a submission gets 503 until the search ends; its duration in a large log was not measured. A node runs one search at a time.
Only a valid chain starts one, because anyone can derive an unsigned twin of a logged precertificate. With a chain that the log rejects, the later twin therefore gets 400, but no entry. `TestSecondImportedPrecertificateWithARejectedChainGetsItsReceipt` is an expected failure.

**Test.** `TestSecondImportedPrecertificateWithOneKeyGetsNoNewEntry`, `TestScanFindsEveryEntryOfAKey`.
