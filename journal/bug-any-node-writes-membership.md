# Open: any node's certificate can change other nodes' records

**Found by** a review of the documented limits, and by an independent tester of membership. With the certificate of a node that had only the `read` role, one write to the lock drained the sequencer, and another made three nodes exit.

**Cause.** The embedded lock authorized only writes under `/locks/`. The membership records are open to every certificate of the cluster, and such writes are not audited.

**Partial fix.** Writes of the roots and blocked keys now need the `submit` role. Their records already had a MAC from the log keys, so another node could delete or damage them, but not forge them.

**A fix needs** authorization by field. Nodes mark each other as down and restore each other's records, including drains and removals, after a loss of the lock, so a node cannot be limited to its own keys.
Drains and removals would need a signature that readers verify, and f1036ee writes them without one. That was not tried.

**Related reports that break no promise.**

- A removed node rejoins if it starts again. The runbook says so, and a replaced host relies on it, since it keeps its node's name. The node returns as a stale disk, which counts in no majority until it has caught up, and its roots are ignored
  if their revision is older. Removal is no revocation; replacing the cluster CA is.
- The checks of `node drain` and `node remove` are in the command. Skipping them takes an operator's certificate, which may also delete a shard, and another program. The node itself refuses to remove a member that is not down,
  and a draining node gives up data only after others have it.

**Test.** `TestReadNodeCannotWriteRecordsOfOtherNodes` asserts the refusal for the roots, and is an expected failure for the membership.
