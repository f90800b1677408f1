# A restored node was ready although it lacked a shard

**Found by** an independent tester of membership. After a power cut, a member returned from a backup that predated a shard, and the other members
booted late. `node wait` succeeded. The next restore lost ten receipts, or forked the log.

**Cause.** Peers listed only the shards that they remembered as created. A restarted node outside the write set remembers none, and its empty list
counted as proof. Above 16 nodes, only seeds and lock nodes were asked.

**Fix.** `ready` has one rule: every shard in the node's own file, or in the files of f other hosts, is recovered, has ended according to the lock, or
is [proved absent](bug-empty-member-ready.md). At most f files differ, so one of those lists is complete. f is the largest value in the file or a
known head, because an old file may also have an old `write_set_size`. A member that does not store its shard is not `serving` either.

**Rejected or wrong.** Comparing the files' revisions would have been a second rule; the proof of absence already keeps a shard that is only listed from
blocking other nodes. The first version of the test only watched the state for 3 s, and passed on the faulty release on a busy machine. It now waits
until the node names the shard.

**Elsewhere.** An old file may also lack the `storage` role. Such a node now waits while the lock names it as a member. A table without other
hosts no longer lowers the number of required answers.

**Cost and limits.** A storage node is `serving` only after f other hosts have answered, which takes 1 s if one of the hosts that it asks is silent. Peers of the
previous release still answer in the old way, so the rule holds once all nodes are upgraded.

**Test.** `TestRestoredMachineIsNotReadyInAnyBootOrder`, `TestComparisonNamesMissingShardsAndAnswers`.
