# An imported precertificate of a signing certificate got a final 400

**Found by.** An independent tester of migration, with a real TesseraCT log.

**How it showed.** After the cutover, its resubmission got `precertificate_signing_certificate` instead of its index.

**Cause.** The chain was rejected before the lookup, and nothing computed the TBSCertificate with the rewritten issuer.

**Fix.** The [lookup of rejected chains](bug-duplicate-refused.md) includes the forms of `ListTBSEncodings`, with the key of the signing
certificate's issuer. New ones are still rejected.

**Elsewhere.** An imported chain of more than 10 certificates takes the same path.

**Cost and limits.** An imported certificate above the body limit of 256 KiB still gets 413.

**Test.** `TestImportedPrecertificateKeepsItsIndex`.
