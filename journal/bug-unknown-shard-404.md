# A node with an older configuration answered 404 for an existing shard

**Found by.** A developer, by reading.

**How it showed.** Submissions and reads of an added shard got a final 404 from a node that lacked it.

**Cause.** One node's file decided that the shard did not exist.

**Fix.** For a name that it lacks, a node asks its peers for their shards, at most once a second. It answers 404 only if f other hosts
answered and none listed the shard, and otherwise 503.

**Elsewhere.** The check is in the router, so it covers submissions, reads and metadata.

**Cost and limits.** A mistyped shard name gets 503 on an isolated node.

**Test.** `TestShardThatOneNodeLacksIsNotReportedAsUnknown`.
