# `reject_expired` followed one node's clock

**Found by.** An independent tester, by reading.

**How it showed.** In a test with the log's time a day off the node's, a valid certificate got 400, or an expired one a receipt.

**Cause.** The policy compared NotAfter with the local clock.

**Fix.** A rejection as expired is confirmed with the timestamp of a checkpoint read from a majority. A node whose clock is behind its
latest checkpoint uses that timestamp.

**Cost and limits.** A certificate that expires while a shard commits nothing is not rejected until the next commit.

**Test.** `TestExpiryIsJudgedByTheCheckpointTimestamp`.
