# A restore of only `wal/` was not detected as a copy

**Found by.** A review of [the marker's fix](bug-marker-refresh-hides-restore.md).

**Symptom.** A node whose `wal/` was replaced by a backup counted as intact, as after a rollback at block level.

**Cause.** The marker is outside that directory.

**Fix.** Each refresh also increments a counter, first durably in `wal/`, and then in the data directory. An inner counter below the outer one marks the node as a copy.
Earlier releases ignore both files, and leave them equal.

**Alternatives and other code.** The identity of `wal/` would miss a restore into the existing directory, as by `rsync`. A restore of only part of `wal/`, or from hard links to only that
directory, leaves the counter current. Segments and the index are verified against the tree, so they need no marker.

**A second bug.** The process exited with status 1 if a read of the marker gave EBADMSG, which is how ext4 and XFS report a wrong checksum of their metadata.
That error and EUCLEAN are now disk faults like EIO, for every file.

**Cost.** One more fsync per second on each storage node.

**Tests.** `TestRestoreOfOnlyTheWALIsDetected` failed before. `TestOriginalWALIsNoCopy` has upgrades and crashes, and `TestFileSystemCorruptionIsADiskFault` the error numbers.

The counters were [replaced](bug-restore-skips-marker.md) by the ends of the logs, which the marker records.
