# A chain was logged whose root had an ML-DSA signature

- **Found by:** A script written from Chrome's log policy. Since 2026-12-15, a log must reject a chain in which any certificate has a signature other than RSA or ECDSA.
- **Symptom:** A cross-certificate with an ECDSA key and an ML-DSA signature was accepted as a root, and its leaves got receipts.
- **Cause:** A root's signature is never verified, so nothing read its algorithm.
- **Fix:** Such a root is an error in a file, and is skipped with a warning in a CCADB report, like a root with an unsupported key. The set of roots also omits it, because an earlier release may have stored it in the lock.
  Its logged certificates still get their receipts, by [the lookup after a rejection](bug-duplicate-refused.md). A submission does no new work.
- **Rejected:** Applying the rule for intermediates, which needs a verifiable signature: old roots are signed with MD5 or MD2, and those are RSA. Checking the root of each submitted chain: `get-roots` would list a root that is not accepted,
  and an omitted root could resolve to the cross-certificate beside a self-signed one with its key. An error for a stored root: the nodes could then merge no later change.
- **Tests:** `TestRootSignatureIsRSAOrECDSA`, `TestLoggedPrecertificateOfARootWithAnMLDSASignatureGetsItsReceipt`, `TestLoadNamesTheCause`.
