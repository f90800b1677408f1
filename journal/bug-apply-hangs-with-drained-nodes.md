# Adding a shard hung if two drained nodes were stopped

**Found by** an independent tester of the operator's tools. `apply` waited forever for the first restarted node.

**Cause.** `serving` needed the proof that the new shard did not exist, and stopped nodes cannot take part in it.

**Fix.** The proof gates only `ready`. A node serves if f+1 hosts answer, and neither they nor the lock know the shard.

**Rejected or wrong.** Ignoring drained nodes is unsafe: a node is marked before it has left the write set.

**Elsewhere.** The same wait affected every restart during an import.

**Cost and limits.** Until the shard is created, such nodes are `serving` but not `ready`. `shard create` still needs the stopped nodes to start or be
removed.

**Test.** `TestUncreatedShardDelaysOnlyReadiness`.
