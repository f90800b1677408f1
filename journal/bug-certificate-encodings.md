# A blocked key was logged in another encoding

**Found by.** An independent tester of the public API.

**How it showed.** A blocked P-256 key got a receipt when the certificate had it as a compressed point.

**Cause.** The blocklist compared the hash of the certificate's SubjectPublicKeyInfo bytes.

**Fix.** A list of hashes cannot be normalized, so the node hashes each standard encoding of the submitted key: compressed and uncompressed
points, and RSA with NULL parameters, without any, or labeled RSA-PSS. A listed certificate gives the hash of its canonical encoding.

**Elsewhere.** Hybrid points, explicit curve parameters and RSA moduli without a leading zero are normalized too. Roots use the same
comparison.

**Cost and limits.** Up to five hashes per uncached certificate, only with a blocklist. The same report showed that RSA-PSS verification
ignored [the declared salt length and mask function](bug-pss-parameters-ignored.md).

**Test.** `TestKeyIsBlockedInEveryEncoding`.
