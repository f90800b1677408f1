# A halted shard's segments were not repaired, and a forked one kept its nodes from being ready

**Found by.** A review of [the segment catalog](segment-catalog.md#a-halted-shard).

**Symptom.** After the members of a halted shard had restarted, a deleted segment was never replaced. After a fork, no node became `ready`, so `node wait` never ended.

**Cause.** Segment roots, the sealed size and a member's recovery all needed a checkpoint of the current boot, which a halted shard never signs.

**Fix.** If no member has published a tile of segment roots, a reader asks the lock's write set for the roots of the entries that each member has trimmed. Those were
published before. It needs equal answers from a majority, because one member's roots could set the other tree's segments aside after a fork.

If the lock says that the shard has forked, its sealed size replaces the checkpoint's for the segments and the index. A node has recovered such a shard
once its own disk holds the halt, because no takeover that includes it can then sign. The reason therefore moved from `waiting` in `/status.json` to the shard's
`takeover_error`; three existing tests found that it had first disappeared.

**Alternatives and other code.** A halt after a rollback still prevents `ready`, because the original disks can end it, and the operator must not restore further ones.

**Remaining cases.** A halted shard serves no checkpoint after restarts: an old one could miss a receipt. Nothing copies its unsealed entries or its segment roots to an emptied member. Once a majority of a halted shard's members has been emptied, no majority has those roots, and its segments are again not repaired.
`TestHaltedShardKeepsItsSegmentRootsOnOneMember` shows the missing roots, and is an expected failure. A fix needs a proof that links one member's roots to the lock's root, which was not built.

**Cost.** A failed read of a tile above level 1 takes one more round trip, or up to 1 s more.

**Tests.** `TestSegmentOfAHaltedShardIsRepaired` and `TestNodeIsReadyBesideAPermanentlyHaltedShard` were expected failures. `TestSegmentRootsWithoutACheckpointNeedAMajority` covers the majority.
