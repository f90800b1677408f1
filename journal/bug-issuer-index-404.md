# A zeroed issuer index gave 404 for published issuers

**Found by** an independent tester of the commit path.

**Cause.** A zeroed slot looks free, and one member's denial was final.

**Fix.** Absence needs a majority of members that have the checkpoint's entries. A member that gets an issuer from another verifies its index, at most
once a minute. An unknown fingerprint causes no scan.

**Elsewhere.** A catch-up copied such an issuer as empty. It now rebuilds the index, and reports damage if the issuer is still missing.

**Cost and limits.** A 404 asks every member. A member that neither serves reads nor is copied from repairs its index only at its next start.

**Test.** `TestOneMemberCannotDenyAnIssuer`, `TestCopyRebuildsZeroedIssuerIndex`.
