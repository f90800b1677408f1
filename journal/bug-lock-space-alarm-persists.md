# The embedded lock never cleared a NOSPACE alarm

**Found by** [a review of assumptions](assumptions-review.md).

**Cause.** Once its database exceeds the quota, etcd refuses every write until the alarm is deactivated. No code or command did that, so no shard committed, even after the database had shrunk.

**Fix.** Once the periodic compaction has left less than half of the quota in use, each member defragments a file of over three quarters of it, and the leader deactivates the alarms.
A member whose file is still too large raises its alarm again. An external etcd's alarms remain its operator's.

**Cost.** A member does not answer while it copies the data that is in use. That happens only with a file of over 1.5 GiB.

**Tests.** `TestSpaceAlarmEndsOnceTheDatabaseIsSmall` was an expected failure. It raises the alarm through etcd's API. Its wait was 5 s, which every run then spent in full. As a plain test
it ends with the first write, and has the usual timeout of a minute for busy machines; no promise states a time. `TestCompactedDatabaseIsDefragmented` passes a quota
of 4 MiB. No test fills 2 GiB or has several members.
