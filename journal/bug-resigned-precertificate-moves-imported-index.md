# Open: a precertificate with a second signature moves an imported index

**Found by** an independent tester of [the comparison of precertificates](bug-new-precertificate-gets-other-receipt.md). The source had re-encoded a precertificate that is not canonical DER.
Its TBSCertificate was then submitted with another signature, which added an entry, and the original then got that index.

**Cause.** `hasPrecertificate` compares the whole precertificate. **Not tried yet:** comparing only the TBSCertificates. No test shows this bug yet.
