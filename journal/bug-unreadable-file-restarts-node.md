# An unreadable `roots.json`, or WAL file of a retired shard, restarts a node endlessly

**Found by** an independent tester of the core, with EIO from every read of one file on one node. The node restarted 23 to 54 times in 40 to 60 s, although it was
ready within 2 s with random bytes in the same file.

**Cause.** The roots manager ignored damaged content of its state file, but returned a read error. The replica set opens every shard that is no longer configured,
and [replaces an unreadable WAL](bug-unreadable-wal-restart-loop.md) only after reading the shard's checkpoint from its peers, which fails for such a shard.

**Tried and undone.** A failed read of `roots.json` counted as damage, since the lock has another copy. An independent tester of that change gave every node 3 s of EIO after a power cut.
The embedded lock was empty, so each node overwrote its intact file, and a root that CCADB no longer listed was lost for good. That is worse than the restarts of one node.

**Fix for `roots.json`.** The node starts without the file, as it does with an empty disk. It never replaces a file that it has not read, repeats the read at each poll, and merges the content once that succeeds.
Until then, or until the file is deleted, `status` shows the error. If no node can read its file while the lock is empty, a root that only those files have is refused for that time.

**Open.** The WAL. Discarding it without a check is unsafe, because the shard may return and a transient fault can hit every member. Keeping it unopened
is unsafe too: it may refer to journal files that the start deletes, and it would not record that the directory is a copy. `TestUnreadableWALOfAFormerShardDoesNotPreventTheStart` is an expected failure.

**Test.** `TestRestartWithUnreadableState` was the expected failure for `roots.json`. It now also checks that the file is kept beside an empty lock.
