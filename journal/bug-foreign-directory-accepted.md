# Another cluster's data directory was accepted

**Found by** an independent tester of membership, once.

**Cause.** Only the write-ahead logs of configured shard names were compared with their log IDs.

**Fix.** Each boot records the cluster CA's key ID and the log IDs in `owner.json`. A node exits if its directory shares neither with its
configuration.

**Rejected or wrong.** Log IDs alone would refuse a cluster whose only shard was replaced after a fork.

**Elsewhere.** The check precedes the use of the directory's membership table, roots and lock records, and covers nodes without storage.

**Cost and limits.** A backup from before both a new CA and all current shards is refused; use an
empty directory.

**Test.** `TestDirectoryOfClusterWithOtherShardNamesIsRefused`, `TestDirectoryMustShareCAOrLogWithConfiguration`.

**Without a record.** A directory of an earlier release was still accepted if its shard names differed. A storage node now refuses it if it has write-ahead logs, and none has the name of a configured or retired shard.
A node without storage cannot tell. `TestForeignDirectoryWithoutOwnerFileIsRefused` failed before.
