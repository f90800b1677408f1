# One client stopped all searches for issuers

- **Found by:** An independent tester of [the search](bug-duplicate-refused.md), which had caused it.
- **Symptom:** With 7 MB of issuers, 60 anonymous precertificates a second with random issuer names gave 503 to all 8 logged precertificates that were resubmitted without their issuer.
- **Cause:** Each new name scanned the whole file, and all scans shared one budget.
- **Fix:** From its first search on, a member keeps a hash of each issuer's subject, by page of 32 KiB. An unknown name reads no page, and a known one only those that have it.
- **Rejected:** A filter of fixed size, because the names of logged issuers are public and would still each cost a scan.
- **Cost:** 4 bytes of memory for each issuer, and 40 for each page. The first search after a start reads all issuers.
- **Test:** `TestIssuerSearchReadsOnlyPagesWithTheSubject`.
