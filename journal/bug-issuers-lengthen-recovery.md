# Open: the number of issuers lengthens a member's recovery

**Found by** the developers, by reading.

**Cause.** A member that has missed a sealed segment copies every issuer of the shard before the tail, and counts in no majority until then. Any CA under an accepted root can add issuers.

**No fix was attempted.** A limit would refuse valid chains, and one CA could use it up for all others. Copying the issuers after the tail would let a majority deny a published issuer,
so they would need their own replicated objects, like segments, which is another storage format.

**Test.** `TestRecoveryDoesNotWaitForIssuersOfSealedEntries` is an expected failure.
