# `apply` restarted nodes with empty data directories

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After a change of `data_directory` on three nodes, 5 or 6 of 12 segments were unreadable.
- **Cause:** The change counted as an ordinary restart.
- **Fix:** It is refused for a running storage node that is not drained.
- **First attempt:** It judged each node alone. Another independent tester followed its advice on all three nodes, with `mv` between file systems, and every shard halted permanently. A run may now change only one host; `TestApplyMovesOneDataDirectoryPerRun` failed before.
- **Elsewhere:** A stopped node is not checked: `apply` cannot see whether its directory was moved.
- **Cost:** The change of one running node is refused too.
- **Test:** `TestStorageRoleIsRemovedOnlyAfterDrain`.
- **Open:** `TestApplyRefusesEmptyDataDirectoryOfStoppedNode` is an expected failure.
