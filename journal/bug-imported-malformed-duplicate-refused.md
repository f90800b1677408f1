# Open: an imported certificate that the parser rejects gets a final 400

**Found by** an independent tester of migration.

**How it showed.** TesseraCT logged certificates with an extra element after `signatureValue` or inside an extension. After the cutover, their resubmission got `malformed_certificate`, although `get-entry` proved their inclusion.

**Cause.** Probably that the [lookup of rejected chains](bug-imported-duplicate-refused.md) needs `certificate.Parse` to succeed.

**Fix.** None was attempted.

**Test.** `TestImportedMalformedCertificateKeepsItsIndex` is an expected failure.
