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
overload. The key of a precertificate covers its issuer's public key, so without the intermediate the node tries up to 8 keys of that name from its cache of verified chains (a tester found that the first version tried only one)
(`TestLoggedPrecertificateWithoutItsIssuerGetsItsReceipt`). **Still open:** a node that has not verified that issuer since its start or the last change of the roots answers 400.
A complete fix needs an index of the log's issuers by name. `TestLoggedPrecertificateOfUncachedIssuerGetsItsReceipt` is an expected failure.

**Test.** `TestLoggedCertificateGetsItsReceiptWithARejectedChain`, `TestRejectionNeedsProofThatTheCertificateIsNotLogged`.
