# An import refused a precertificate that its source had logged

Found by an independent tester of migration, as a regression of the [check of precertificates](bug-import-accepts-damaged-precertificate.md).

**Symptom.** TesseraCT logged a precertificate with a NULL after its signature. Every cutover then reported damage, also after the fence.

**Cause.** The check used the front end's strict parser. Other logs ignore trailing elements in a SEQUENCE.

**Fix.** If no strict encoding matches, the check re-encodes the TBSCertificate with the lenient parser of certificate-transparency-go. The result must still equal the logged bytes.

**Rejected.** Accepting every precertificate that fails to parse would admit damaged ones.

**Related code, cost and limits.** The same applied to a precertificate signing certificate. `fsck` and `get-entry` share the function. The check has no override, so a precertificate that the source accepts and both parsers reject would still stop an import.

**Test.** `TestMatchesPrecertificateIgnoresTrailingElements`.
