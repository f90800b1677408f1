# Open: the embedded lock never clears a NOSPACE alarm

**Found by** [a review of assumptions](assumptions-review.md).

**Cause.** Once its database exceeds the quota, etcd refuses every write until the alarm is deactivated. No code or command does that, so no shard commits, even after the database has shrunk.
By that review, stopping all lock nodes and starting them again founds a lock without the alarm.

**A fix needs** the leader to compact and defragment, and then to deactivate the alarm. That was not tried.

**Test.** `TestSpaceAlarmEndsOnceTheDatabaseIsSmall` is an expected failure. It raises the alarm through etcd's API instead of filling the database, and waits 5 s for a write.
