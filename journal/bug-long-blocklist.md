# A long blocklist passed every check and stopped every node from starting

**Found by.** An independent tester of the public API.

**How it showed.** With 2,000 blocked keys, `config check` and `init` succeeded, nothing new was blocked, and each node exited at its next
start.

**Cause.** A node's record has at most 64 KiB. The check built the set without building the record.

**Fix.** The function that reads the files applies the limits, and the check builds the same records as a node. Repeated items count once.

**Rejected and failed attempts.** Larger records would exceed etcd's transaction limit. Splitting a list over several records would grow
without bound, because records are never deleted.

**Elsewhere.** A root above 64 KiB passed the check in the same way.

**Cost and limits.** Roots and blocked keys together stay limited to 1,985, which the manual now states.

**Test.** `TestLoadAndNewManagerApplyTheSameLimits`.
