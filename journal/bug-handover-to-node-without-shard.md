# A shard was handed once a second to a node that lacked it

**Found by** independent testers of the commit path and of membership: 25 takeovers in 25 s, after one failover beside a node with an older file.

**Cause.** Shards join the node that has the most of them, and nothing told the sequencer which shards that node's file had.

**Fix.** A standby's status lists its shards, and it is unavailable for any other. That one predicate also covers the handovers for a stop, a drain or slowness, and the order of succession.
Keeping the term until the successor accepts was rejected, because their swaps would compete.

**Test.** `TestShardIsNotHandedToNodeThatLacksIt` failed before, with a takeover every second.
