# One restart stopped a shard that a member's file lacked

**Found by** independent testers of the commit path and of membership. A host was restored with an older file, and another restarted 20 s later. The shard never resumed, and `recover` made no progress.

**Cause.** The member answered polls but refused fences, so the set of three never shrank. `recover` went to that node, and tried the next standby only after a connection error.

**Fix.** Such a member completes no write, so [the rule for stalled disks](bug-stalled-member-not-replaced.md) replaces it after 10 s. A separate rule for a poll without
settings was planned, and proved unnecessary. Commands now pass over a standby that lacks the shard.

**Elsewhere.** [Handovers](bug-handover-to-node-without-shard.md) ignored the shards too.

**Test.** `TestShardThatMemberLacksSurvivesRestartOfAnother` failed before.
