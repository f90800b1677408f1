# The cache file could lack a node that had joined again

**Found by** `TestRemovalsOutlastColdStartWithStaleCache`, which failed now and then on a busy machine.

**Cause.** The file combined the published table with the current removals. It could therefore say that a tombstone had ended, and lack the node. A cold start from that file let a stale tombstone hide the node.
That this caused the intermittent failures is inferred from the code.

**Fix.** Both are read from the table under one lock.

**Test.** `TestCacheHasANodeThatJoinedAgainBeforeItIsPublished` failed before.
