# `get-entry` rejected entries of a precertificate signing certificate

Found by an independent tester of the clients and connectors.

**Symptom.** A correct entry of another log gave "the precertificate differs from the logged TBSCertificate".

**Cause.** The comparison only removed the poison, but RFC 6962 also has the log rewrite the issuer.

**Fix.** `MatchesPrecertificate` takes the first issuer and compares every form of `ListTBSEncodings`.

**Related code, cost and limits.** `submit` rejected TesseraCT's valid SCT for a re-encoded TBSCertificate, and now tries each form. It still refuses to submit through a signing certificate.

**Test.** `TestReadEntryAcceptsPrecertificateEncodings`, `TestSubmitAcceptsReceiptForReencodedPrecertificate`.
