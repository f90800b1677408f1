# Open: RSA-PSS signatures that violate their declared parameters are accepted

**Found by** an independent tester of the public API, with `openssl verify` as the reference.

**How it showed.** Two invalid certificates got receipts. One declared a salt of 32 bytes and used 20. The other declared MGF1 with SHA-512 and used SHA-256.
Both need a signature by an accepted CA's key. A valid signature with SHA-256 and MGF1 with SHA-512 was refused.

**Cause.** `parsePSSHash` reads only the message hash. Verification uses it for MGF1 too, and recovers the salt length from the signature.

**Fix.** None was attempted.

**Test.** `TestSignatureThatViolatesItsPSSParametersIsRejected` has an expected failure for the salt length, and one for the mask's hash.
