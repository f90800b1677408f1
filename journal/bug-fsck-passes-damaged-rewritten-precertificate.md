# `fsck` passed damaged precertificates of a signing certificate

Found by a review of the code; the test below then reproduced it.

**Symptom.** Such a precertificate passed with a changed subject.

**Cause.** `fsck` could not derive the rewritten TBSCertificate, and only required a poison extension.

**Fix.** It derives and compares it, with the same checker as the importer.

**Related code, cost and limits.** No other code had that exemption.

**Test.** `TestCheckLogComparesPrecertificateEncodings`.
