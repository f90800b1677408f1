# An unreadable `roots.json`, or WAL file of a retired shard, restarted a node endlessly

**Found by** an independent tester of the core, with EIO from every read of one file on one node. The node restarted 23 to 54 times in 40 to 60 s, although it was
ready within 2 s with random bytes in the same file.

**Cause.** The roots manager ignored damaged content of its state file, but returned a read error. The replica set opens every shard that is no longer configured,
and [replaces an unreadable WAL](bug-unreadable-wal-restart-loop.md) only after reading the shard's checkpoint from its peers, which fails for such a shard.

**Fix.** A failed read of `roots.json` counts as damage. The node then gets the records from the lock, and writes the file again. An error at opening it still stops the start.

**Cost.** After a transient read error, the node lacks its copy of the records until the lock answers, as with a damaged file.

**Open.** The WAL of a retired or removed shard. Discarding it without a check is unsafe, because the shard may return and a transient fault can hit every member. Keeping it unopened
changes what the replica set tells other members about the shard, and that has not been tested. `TestUnreadableWALOfAFormerShardDoesNotPreventTheStart` is an expected failure.

**Test.** `TestRestartWithUnreadableState` got the read error from `NewManager` before.
