# One lost node blocked a cutover

Found by an independent tester of migration.

**Symptom.** A member died while the tail was staged. The cutover waited for it despite two spare hosts, and advised `recover`, which refuses imports.

**Cause.** A repetition never chose another write set.

**Fix.** If no node reports a head, a repetition replaces the silent members once, and keeps a majority of the first set. Both sets then share f+1 members, so either finds what the other has committed. Otherwise the error says to start an empty node with the lost name.

**Second fix.** A member that died after another had stored the first head still needed that manual step. A takeover now adds the write set that the sequencer would choose as the next one of a joint head, and commits once all of its members hold that head.
As in the first fix, it keeps a majority, replaces only once, and needs answers from all but f storage hosts. A temporary test crashed each member after each event of a simulated cutover on four hosts.
Every run issued receipts without it, and none forked after a rollback of the lock and one emptied disk.

**Related code, cost and limits.** The spare is chosen after the usual 10 s. **Still open:** a cluster without a spare host, and a second loss, need the manual step. A commit on two of three members was rejected:
the third would tell an emptied one that the shard does not exist, which would then report `ready` without the tree. The simulation covers the replacement; the Spin model does not.

**Test.** `TestCutoverReplacesLostMember`, `TestReplacedMemberCannotCommitItsImportedHead`, `TestCutoverSurvivesMemberLostAfterFirstHead`. `TestCutoverWithoutSpareHostSurvivesLostMember` is an expected failure.

**Open: a hung disk.** An independent tester of these fixes froze a member's file system during a cutover. That member still answers polls, so by reading neither replacement counts it as lost,
and the cutover waits although a spare host is free. No fix was tried. `TestCutoverSurvivesMemberWithAHungDisk` is an expected failure.
