# `fsck` passed a member whose issuer file was replaced

**Found by** an independent tester of migration.

**How it showed.** A shorter file was renamed over `wal/SHARD/issuers` on a running member. `fsck` reported no problem, and the next start found a corrupt WAL. One run showed the same for an older journal file.

**Cause.** The check only tests that these paths exist, and reads the old, open inodes.

**Fix.** Each path must still name the inode that the node has open. That covers the issuer file and every file of the journal and of a shard's WAL. An identical replacement is reported too, because later writes would miss it.

**Cost.** One `stat` for each opened file.

**Test.** `TestCheckFilesDetectsReplacedIssuerFile`, `TestCheckFilesDetectsReplacedOlderFile`. They use real files, because a file in memory has no inode.
