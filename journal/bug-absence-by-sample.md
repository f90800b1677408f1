# Above nine storage nodes, a sample proved that a shard did not exist

**Found by** a review of the write set's succession, by reading. It was not reproduced on real processes.

**Cause.** With a wiped lock, f+1 empty answers from a sample of nine made an empty member `ready`. The sample could miss every node that had the
shard.

**Fix.** `ProveAbsence` asks every storage node, 16 at a time with 0.5 s between groups. The list includes the nodes that only f other hosts know,
because an empty node's table is incomplete after the lock was wiped.

**Elsewhere.** The sample still finds a write set, and decides `serving`. Neither affects safety.

**Cost and limits.** While a listed shard is not created, a starting storage node contacts every other one. By calculation that delays `ready` by
about 30 s at 1,000 nodes; it was not measured. It is not `ready` while more than f storage hosts are down.

**Test.** `TestAbsenceNeedsAllButFHostsOfLargeCluster`, `TestStorageNodesIncludeThoseThatOnlyPeersKnow`.
