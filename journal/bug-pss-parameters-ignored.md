# RSA-PSS signatures that violated their declared parameters were accepted

**Found by** an independent tester of the public API, with `openssl verify` as the reference.

**How it showed.** Two invalid certificates got receipts. One declared a salt of 32 bytes and used 20. The other declared MGF1 with SHA-512 and used SHA-256.
Both need a signature by an accepted CA's key.

**Cause.** The parser read only the message hash. Verification used it for MGF1 too, and recovered the salt length from the signature.

**Fix.** All four parameters are parsed, and the signature must have the declared salt length. `crypto/rsa` takes lengths 0 and -1 as "any" and "the hash's",
so negative lengths are refused, and length 0 has a check of its own.

**Elsewhere.** Leaves and intermediates share this code. No other code verifies RSA-PSS.

**Cost and limits.** `crypto/rsa` has no separate hash for MGF1, so a valid signature with two different hashes is still refused, now as `unsupported_algorithm`.
The Baseline Requirements allow no such signature. A certificate that is already logged keeps its receipt.

**Tests.** `TestSignatureThatViolatesItsPSSParametersIsRejected` was an expected failure. `TestPSSSignatureWithoutSaltVerifiesOnlyWithLengthZero` is new.
The accepted case "RSA-PSS SHA-384" had declared MGF1 with SHA-1 by omission, and so had required the bug. It now declares SHA-384.

**Later: two hashes are accepted.** `sigverify` now verifies RSA-PSS itself, which also replaces the check for length 0. It takes the salt from the recovered message, encodes the message again, and compares all of it,
so it parses no padding. `TestPSSSignatureWithAnotherMaskHashIsAccepted` passes. The function is checked against Wycheproof's vectors, and against `crypto/rsa` for each of nine consecutive modulus lengths.
