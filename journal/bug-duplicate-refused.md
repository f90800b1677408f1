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
It returns the first 64 keys of one name.

**With a rekeyed issuer.** At first, any certificate with the issuer's name in the request or the roots prevented the search, so a wrong key there gave 400. Now the search follows when those keys find no entry.
There were three options for an ordinary rejection, such as a precertificate for another shard:

| Option | Cost of each rejection |
|---|---|
| Always search | One more call to a member, whose searches share 64 MiB/s, or about 2,000 pages a second. Misrouted precertificates would get 503 and be retried. |
| Verify the leaf's signature with the submitted key | A verification with an uncertified key, outside the processor queue |
| Compare the leaf's authority key identifier with the submitted issuer's subject key identifier (chosen) | Two scans of extensions |

A CA that gives two keys one name and one key identifier, against RFC 5280, still gets 400 with the wrong one.

**Test.** `TestLoggedCertificateGetsItsReceiptWithARejectedChain`, `TestRejectionNeedsProofThatTheCertificateIsNotLogged`,
`TestLoggedPrecertificateWithoutItsIssuerGetsItsReceipt`, `TestLoggedPrecertificateOfUncachedIssuerGetsItsReceipt`, `TestPrecertificateWithoutItsIssuerIsNotRejectedAfterAFailedSearch`, `TestIssuersAreFoundBySubject`,
`TestLoggedPrecertificateWithARekeyedIssuerGetsItsReceipt`, `TestLoggedIssuersAreSearchedUnlessTheKeyIdentifierMatches`.
