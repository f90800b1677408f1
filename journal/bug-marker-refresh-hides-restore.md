# A running node marked a restored directory as an original

**Found by** an independent tester of the commit path. Backups were put in place on all hosts before the restart, and the log forked. A hard-link copy
forked it too.

**Cause.** The marker was replaced every second without being read. A hard link keeps the inode number and the birth time.

**Fix.** Each refresh first compares the marker with the last one written, through a directory descriptor. After a mismatch the node leaves the
cluster, and waits for an operator's restart. If the replaced marker has another hard link, the refresh empties it, which invalidates the copy.

**Rejected or wrong.** An automatic restart would mark the directory while a long restore is still running, and `wal/` sorts last. Link counts or
change times would halt originals after a backup.

**Elsewhere.** Every restart after a disk fault checks the marker, because another component may notice the restore first.

**Cost and limits.** A node whose files are deleted or replaced while it runs needs a restart by hand. A restore of only `wal/` is not detected, nor
is a hard-link copy whose original last ran the previous release.

**Test.** `TestRestoreBeforeRestartHalts`, `TestRefreshKeepsEvidenceOfRestore`, `TestHardLinkCopyIsDetected`.

A restore of only `wal/` needed [another fix](bug-restore-of-only-the-wal.md).
