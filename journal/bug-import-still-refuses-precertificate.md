# An import refused some malformed precertificates that TesseraCT logs

**Found by** an independent tester of [the lenient comparison](bug-import-refuses-logged-precertificate.md): 9 of 102 encodings that TesseraCT logged counted as damaged. One that arrived during a cutover left the source fenced and the shard uncreated.

**Cause.** The comparison used certificate-transparency-go for everything, and TesseraCT does not. That library keeps an element after an algorithm's parameters, and rejects signing certificates that crypto/x509 accepts.

**Fix.** One parser, `ParseLenient`, reads the precertificate and its issuer. It ignores trailing elements and interprets no unused extension. The encodings are then produced by the libraries of the other logs:
certificate-transparency-go and encoding/asn1. That also replaces the special case of an empty list of extensions.

**Failed attempt.** A one-time comparison with TesseraCT's own function, on 48,796 mutated pairs that crypto/x509 accepts, found 52 mismatches in the first version: crypto/x509 ignores the extensions of a version 1 or 2 signer.
The comparison now tries both roles of the issuer, and had no mismatch.

**Elsewhere.** The earlier lenient path skipped `CheckPoison`, so it passed a damaged poison extension. `fsck` and `get-entry` share the function. Unpublished entries are now [checked before the fence](bug-cutover-dead-end-on-large-entry.md).

**Cost.** One more decoding and encoding for each new precertificate; not measured.

**Test.** `TestMatchesPrecertificateIgnoresElementAfterAlgorithmParameters`, `TestMatchesPrecertificateIgnoresUnusedExtensionsOfSigner`, `TestMatchesPrecertificateDetectsDamagedPoison`.
