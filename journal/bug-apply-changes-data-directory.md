# `apply` restarted nodes with empty data directories

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After a change of `data_directory` on three nodes, 5 or 6 of 12 segments were unreadable.
- **Cause:** The change counted as an ordinary restart.
- **Fix:** It is refused for a running storage node that is not drained.
- **First attempt:** It judged each node alone. Another independent tester followed its advice on all three nodes, with `mv` between file systems, and every shard halted permanently. A run may now change only one host; `TestApplyMovesOneDataDirectoryPerRun` failed before.
- **Elsewhere:** A stopped node started empty if its directory was not moved. Its host now [reports both paths](bug-guards-skipped-without-connection.md), and the change is refused if only the former has data.
- **Cost:** The change of one running node is refused too.
- **Tests:** `TestStorageRoleIsRemovedOnlyAfterDrain`, `TestApplyRefusesEmptyDataDirectoryOfStoppedNode`.
