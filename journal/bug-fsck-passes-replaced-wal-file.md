# Open: `fsck` passes a member whose issuer file was replaced

**Found by** an independent tester of migration.

**How it showed.** A shorter file was renamed over `wal/SHARD/issuers` on a running member. `fsck` reported no problem, and the next start found a corrupt WAL. One run showed the same for an older journal file.

**Cause.** The check only tests that these paths exist, and reads the old, open inodes.

**Fix.** None was attempted.

**Test.** `TestCheckFilesDetectsReplacedIssuerFile` is an expected failure. It does not cover journal files.
