# A certificate's fingerprint in a blocklist blocked nothing

**Found by.** A developer, while testing the parsing of configuration files.

**How it showed.** The line was accepted, and the certificate still got receipts.

**Cause.** A fingerprint cannot be told from a key hash, and was compared only with key hashes.

**Fix.** Each listed hash is also compared with each certificate's fingerprint. The fingerprint of an accepted root blocks its key, and so
its cross-certificates.

**Cost and limits.** The fingerprint of another certificate does not reveal its key, so it blocks only those bytes.

**Test.** `TestFingerprintBlocksItsCertificate`.
