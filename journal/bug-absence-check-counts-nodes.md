# One dead host with two nodes kept restarted nodes from serving

**Found by** an independent tester of membership, while a shard was listed but not created.

**Cause.** The proof of absence tolerated f silent nodes, and the fault model f hosts.

**Fix.** It counts hosts. A host has answered only if all of its storage nodes have.

**Elsewhere.** The creation of a shard already counted hosts.

**Cost and limits.** None.

**Test.** `TestAbsenceNeedsAllButFHostsOfLargeCluster`.
