# Open: a receipt from before an import gets another signature

**Found by** the history checker, in [an import from TesseraCT](import.md).

**How it showed.** A resubmission got the original index and timestamp, but another signature. Both signatures are valid, but [P5](../docs/safety.md#promises) promises identical bytes.

**Cause.** TesseraCT's ECDSA signatures are randomized, and its tiles do not contain them. tilelog signs the imported entry again, deterministically.

**Fix.** None was attempted: the original signature cannot be computed from the key and the entry.

**Test.** `TestImportedReceiptWithRandomSignatureIsIdentical` is an expected failure. It runs neither TesseraCT nor the importer:
it signs a stored entry with a random nonce, and resubmits the certificate to the public server.
