# A node could start below the mount point of its failed disk

**Found by** an independent tester, by reading.

**Cause.** A node that waits for a working disk accepted any writable directory, such as the one that `umount` reveals. The next mount hides what it
stores there.

**Fix.** The process remembers its data volume's mount point across its own restarts, and waits while nothing is mounted there.

**Elsewhere.** A mount over a running node's directory [replaces its marker](bug-marker-refresh-hides-restore.md).

**Cost and limits.** A new process cannot tell a bare mount point from an empty directory, which is allowed. A bind mount within one file system is
not recognized.

**Test.** `TestUnmountedVolumeIsNotReplacedByItsMountPoint`.
