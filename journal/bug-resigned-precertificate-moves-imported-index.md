# A precertificate with a second signature moved an imported index

**Found by** an independent tester of [the comparison of precertificates](bug-new-precertificate-gets-other-receipt.md). The source had re-encoded a precertificate that is not canonical DER.
Its TBSCertificate was then submitted with another signature, which added an entry, and the original then got that index.

**Cause.** `hasPrecertificate` compared the whole precertificate, although no entry's key covers the signature.

**Fix.** It compares the signed bytes. The canonical twin has other signed bytes, so it still gets its own entry. An entry that was already added keeps its precedence.

**Test.** `TestVariantOfImportedPrecertificateGetsItsReceipt`.
