# Open: any node's certificate can change other nodes' records

**Found by** a review of the documented limits, and by an independent tester of membership. With the certificate of a node that had only the `read` role, one write to the lock drained the sequencer, and another made three nodes exit.

**Cause.** The embedded lock authorizes only writes under `/locks/`. The membership records, the roots and the blocked keys are open to every certificate of the cluster, and such writes are not audited.

**A fix needs** authorization by field. Nodes mark each other as down and restore each other's records after a loss of the lock, so a node cannot be limited to its own keys.
Drains, removals and roots would need a signature that readers verify. That was not tried.

**Test.** `TestReadNodeCannotWriteRecordsOfOtherNodes` is an expected failure.
