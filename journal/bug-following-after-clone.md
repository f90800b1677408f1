# A member counted as current after its clone had stopped

**Found by** an independent tester of membership, who saw a node `ready` too early once. It was reproduced in a unit test only.

**Cause.** Heartbeats of any later epoch counted. After a partition, the original got those of the epoch in which its clone had acknowledged entries,
before any fence told it so.

**Fix.** `IsFollowing` needs a heartbeat or an append in the epoch of the member's own head within the last second.

**Elsewhere.** Quorums already compare bindings.

**Cost and limits.** A member is `recovering` while a new epoch takes over a second to reach it.

**Test.** `TestHeartbeatOfLaterEpochDoesNotResumeFollowing`.
