# A member with a hung disk stayed in the write set

**Found by** an independent tester of the commit path, with `fsfreeze`. The sequencer renewed its epoch every 13 s, and never finished the replacement.

**Cause.** The stall's start belonged to the term. Adding the spare starts a new term, in which the member counted as healthy again. Without a spare, the set did not shrink, because the member answered polls.
The existing test passed only because its spare caught up within one tick.

**Fix.** The shard keeps the stall until the member completes a write or restarts, or for 30 s after its last pending write. A stalled member is no survivor.
The stall now grows only while batches are cut. By the former rule, the last disk to wake from a shared stall looked stalled, which would now have shrunk the set.

**Elsewhere.** The rule also covers a spare with a hung disk, and [a member without the shard](bug-member-lacks-shard.md).

**Cost.** A disk that resumes without a restart rejoins up to 30 s later.

**Tests.** `TestMemberWithStalledDiskIsReplacedBySlowSpare` and `TestWriteSetShrinksWithoutMemberWithStalledDisk` failed before. The tester's case took 10 s and one renewal.
