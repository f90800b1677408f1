# Any node's certificate could change other nodes' records

**Found by** a review of the documented limits, and by an independent tester of membership. With the certificate of a node that had only the `read` role, one write to the lock drained the sequencer, and another made three nodes exit.

**Causes.** The embedded lock authorized only writes under `/locks/` and `/roots/`. A record with a newer version was fatal to every reader. A malformed one was as bad, though nobody had reported it: the whole table became
unreadable, so no restarted node registered.

**Fix for readers.** An invalid record is logged and replaced, in memory, by the last known one without its boot ID. Its node then overwrites it, and an unknown key is ignored. This also covers an external lock, which has no roles.

**Fix for writers.** A caller without the `lock`, `sequencer`, `submit` or operator role may write its own record, with the roles of its certificate, and as a storage node the segment catalog. In another node's record it may set only
`suspected` and the state `down`, which a live node refutes. `node drain` and `node remove` now use a node with one of the first three roles.

| Option | Result |
|---|---|
| Limit each node to its own key | Nodes report each other's failures, so a dead node whose three observers are read nodes would never be down. |
| Sign drains and removals | Earlier releases write them without a signature, and nodes restore them from their caches. |
| Deny a report that differs in another field | An observer may know of a drain that a restored lock lacks, and could then never report that node. |
| Copy the two fields into the stored record (chosen) | One more linearizable read for each report by such a node. |

**Limits.** A node with a trusted role can still change the membership; it has the log keys or a copy of the lock. Any node can keep reporting others as down, or fill the lock by repeating a write, and a storage node can write another's catalog record.

**Related reports that break no promise.**

- A removed node rejoins if it starts again. The runbook says so, and a replaced host relies on it, since it keeps its node's name. The node returns as a stale disk, which counts in no majority until it has caught up, and its roots are ignored
  if their revision is older. Removal is no revocation; replacing the cluster CA is.
- The checks of `node drain` and `node remove` are in the command. Skipping them takes an operator's certificate, which may also delete a shard, and another program. The node itself refuses to remove a member that is not down,
  and a draining node gives up data only after others have it.

**Tests.** `TestReadNodeCannotWriteRecordsOfOtherNodes`, `TestInvalidRecordsStopNoNode`.
