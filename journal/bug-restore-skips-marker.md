# A restore that skipped the marker forked the log

**Found by** `TestSchedule19RestoreOfAllNodesSignsNothing/rsync-delete`, once, on a fast machine. Three nodes stopped, were copied, ran for 0.65 s, and stopped.
After `rsync -a --delete` they signed index 3 a second time.

**Cause.** rsync skips a file whose size and modification time, in whole seconds, equal the backup's. The marker and both of
[its counters](bug-restore-of-only-the-wal.md) had a constant size, so all three stayed current while the WAL went back. The evidence was only in files beside the data, and
described nothing of the data. A clock that is set back, `--size-only`, or a restore of only the `.wal` files has the same effect at any timing.

**Fix.** The marker records the newest file of the journal and of each shard: its name, its inode and birth time, and a length that the refresh has fsynced first.
A restore now either changes the marker, or leaves a log behind what the marker says. A node also refreshes between opening its WAL and serving, so a copy of a stopped node is
detected even after a crash in the first second. The counters are deleted; the first start on an older directory still compares them.

**Rejected.**

| Option | Why not |
|---|---|
| A marker whose size or name changes with each refresh | It defeats one heuristic, and not a restore that excludes the marker. |
| Comparing each file's change time with its modification time | A hard-link backup or `chown` would halt originals. |
| A refresh after each append | It doubles the fsyncs of a commit. |

**Cost.** One listing of each log's directory a second. The fsync of the journal replaces that of the counter. A WAL that has lost fsynced bytes now counts as a copy too.

**Limit.** A copy that was taken in the last second before a crash, and is written over the same inodes, leaves exactly the state of a block-level rollback, and is treated as one.

**Tests.** `TestRestoreThatSkipsTheMarkerIsDetected` sets equal times and runs rsync, and the schedule above has the method `rsync-skipping-marker`. Both failed in every run before.
`TestRestoreOfOnlyTheWALIsDetected` has the partial restores, and `TestOriginalWALIsNoCopy` the crashes.
