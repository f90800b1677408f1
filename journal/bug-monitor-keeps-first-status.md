# A running monitor kept a shard's first status

Found by an independent tester of the clients and connectors.

**Symptom.** `freshness` failed permanently after a read-only rebuild.

**Cause.** Known origins were skipped when the metadata was read again.

**Fix.** The status follows the metadata, if that lists the first key.

**Related code, cost and limits.** `get-roots` depends on the status too; its gauge is withdrawn for a read-only shard.

**Test.** `TestMonitorFollowsStatusAndKeepsFirstKey`.
