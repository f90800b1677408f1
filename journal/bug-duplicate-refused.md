# A logged certificate got a final 400

**Found by.** An independent tester of the public API.

**How it showed.** A resubmission got 400 without its intermediate, with an added cross-certificate, after expiry, and after its root was
deleted.

**Cause.** The acceptance rules ran before the deduplication lookup.

**Fix.** After any rejection, the node derives the possible entries from the leaf alone, or from a precertificate and its issuer, and looks
them up at the priority of duplicates. A hit needs its inclusion proof as before. Such an entry is never forwarded.

**Rejected and failed attempts.** The first plan was to reject after a miss in the index. The index trails the log by up to 2 s, and
normally the sequencer covers the rest, so the submit node now reads the keys above the watermark from the write set.

**Elsewhere.** A failed signature check takes the same path, because a recent entry can be resubmitted with a wrong intermediate.

**Cost and limits.** A well-formed but rejected chain costs a lookup and a checkpoint read, and gets 503 without a majority or under
overload.

**Without the issuer.** The key of a precertificate covers its issuer's public key. The first fix tried the keys in the node's cache of verified chains, so a node that had not verified that issuer
since its start still answered 400. The node now asks a member of the write set for the shard's issuers with that name, and answers 503 if none does, as while all members run an earlier release.
The member [keeps a hash of each issuer's name](bug-issuer-search-flood.md), and reads at most 64 MiB/s for all searches.
It returns the first 64 keys of one name. An issuer in the request or a root with that name has precedence, so a wrong key there still gives 400. `TestLoggedPrecertificateWithARekeyedIssuerGetsItsReceipt` is an expected failure.

**Test.** `TestLoggedCertificateGetsItsReceiptWithARejectedChain`, `TestRejectionNeedsProofThatTheCertificateIsNotLogged`,
`TestLoggedPrecertificateWithoutItsIssuerGetsItsReceipt`, `TestLoggedPrecertificateOfUncachedIssuerGetsItsReceipt`, `TestPrecertificateWithoutItsIssuerIsNotRejectedAfterAFailedSearch`, `TestIssuersAreFoundBySubject`.
