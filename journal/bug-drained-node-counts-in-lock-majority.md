# A drained, stopped node counted in the lock's majority

**Found by** independent testers of membership and of the operator's tools. Four nodes with one drained tolerated no failure in a cold start, and `recover` waited for the lock.

**Cause.** The majority was of all nodes with the `lock` role.

**Fix.** One function gives the majority for cold starts, joins and removals. It leaves out a drained node whose polls fail. A drained node that runs still counts, because it still votes.
Nodes with different tables may found two locks; storage treats that as a rollback of the lock, and the younger one yields.

**Elsewhere.** [A removed seed](bug-lock-restore-reverts-membership.md) counted too.

**Test.** `TestColdStartIgnoresDrainedNodeThatIsStopped` failed before.
