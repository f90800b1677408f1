# An imported certificate that the parser rejects got a final 400

**Found by** an independent tester of migration.

**How it showed.** TesseraCT logged certificates with an extra element after `signatureValue` or inside an extension. After the cutover, their resubmission got `malformed_certificate`, although `get-entry` proved their inclusion.

**Cause.** The [lookup of rejected chains](bug-imported-duplicate-refused.md) needed `certificate.Parse` to succeed.

**Fix.** It uses [the import's lenient parser](bug-import-still-refuses-precertificate.md), for the leaf and its issuers. The rules for new entries are unchanged.

**Cost.** A certificate with trailing elements costs a lookup before its 400, like any other rejected chain.

**Test.** `TestImportedMalformedCertificateKeepsItsIndex`, `TestVariantOfImportedPrecertificateGetsItsReceipt`.
