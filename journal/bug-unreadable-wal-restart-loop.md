# One unreadable file restarted a node endlessly

**Found by** independent testers of the commit path and of storage, with EIO from a journal file and from the issuer file.

**Cause.** Only a wrong checksum made a node replace a shard's copy. The disk probe writes a new file, and passed.

**Fix.** A failed read requests a verification at the next start. If a read fails again then, after the disk probe has passed, the copy is replaced
and stays suspect.

**Rejected or wrong.** Acting on the first error would discard every member's copy after a transient fault of shared storage. The first attempt failed
because the request was deleted even if the verification failed.

**Elsewhere.** The rule covers snapshots, the issuer index, the journal's list of shards and the copy marker.

**Cost and limits.** The replacement takes one restart, or more if several shards need the file.

**Test.** `TestUnreadableFileIsReplacedOnceTheErrorRepeats`, `TestUnreadableMarkerCountsAsCopyOnceTheErrorRepeats`.
