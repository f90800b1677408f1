# `verify-history` accepted malformed signatures

Found by an independent tester of the clients and connectors.

**Symptom.** Receipts with a byte after the DER signature passed.

**Cause.** certificate-transparency-go only logs trailing bytes.

**Fix.** `parseSignature` requires exactly two DER integers.

**Related code, cost and limits.** Checkpoints had the same gap, and use the same function.

**Test.** `TestParseSignatureRequiresStrictDER`.
