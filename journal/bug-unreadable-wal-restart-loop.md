# One unreadable file restarted a node endlessly

**Found by** independent testers of the commit path and of storage, with EIO from a journal file and from the issuer file.

**Cause.** Only a wrong checksum made a node replace a shard's copy. The disk probe writes a new file, and passes.

**Tried and undone.** A read error that recurred at the next start, on a disk that accepted writes, counted as damage, also for the copy marker. Both testers' cases passed.
The wrong guess was that a transient fault would not span two starts: a node restarts at once. An independent tester of the core then gave every member 3 s of read errors.
Each discarded its intact WAL, and the shard halted permanently. That is far worse than one failed node.

**Considered.** Starting with an empty replica beside the unreadable files, and deleting them after the recovery. A sequencer would count that replica's
answers, so three of them would halt the shard just the same.

**Fix.** No local observation distinguishes a bad sector from a transient fault, so the node asks whether the answer matters. If the error recurs, it reads the shard's
checkpoint before it opens its peer port. That succeeds only if the other members are a recovered majority, and then an empty disk is within the fault model.
Members that fail together cannot confirm each other. A shard that is configured but not created also replays the journal, so `ErrNotCreated` suffices
if the readable files show no head.

**Limit.** Without such a majority, as after a power cut, the node keeps its files and restarts, and counts as an absent member.

**The copy marker** later got the same rule. If every shard's checkpoint is readable without this node, it deletes the marker, and its directory counts as a copy. `TestUnreadableMarkerIsReplacedOnlyBesideAMajority` checks both cases.

**Elsewhere.** Segments and index runs were already rebuilt after a read error, from verified copies.

**Measured.** In the testers' two cases the node was `ready` after 2 and 5 s, and after 3 s with the newest journal file and an uncreated shard. With 8 s of read errors on all members, writes resumed.

**Tests.** `TestUnreadableFileIsReplacedOnlyIfPeersHoldTheShard` and `TestUnreadableJournalIsReplacedOnlyBesideAMajority`; the latter timed out while `CheckPeers` always failed.
`TestReadErrorsLeaveMarkerIntact` failed with the undone rule.
