# A former lock leader with a hung disk blocked a cold start

**Found by** an independent tester of the core. The leader's disk hung, and 25 s later another node restarted. Writes stopped until the disk worked; beside a dead node, they resume in 4 s.

**Cause.** The hung member never learned that it was replaced, and still answered as the leader, so the restarted node kept trying to join it. The write set also [had not shrunk](bug-stalled-member-not-replaced.md).

**Fix.** A member whose Raft has not ticked for 10 s refuses status calls, and so counts as absent everywhere. Only denying its leadership was rejected on paper: its older cluster would have superseded the new one.

**Cost.** After a stall of all disks for over 20 s, the leader may remove a member, which then joins again.

**Test.** `TestLeaderWithHungDiskDoesNotBlockColdStart` failed before.
