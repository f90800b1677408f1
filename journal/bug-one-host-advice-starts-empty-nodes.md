# Open: changing one data directory per run starts the other renamed nodes empty

**Found by** an independent tester of [that guard](bug-apply-changes-data-directory.md). All nodes were stopped, and all directories renamed. After the first run the shard halted; the other two paths restored every entry.

**Cause.** `apply` starts each stopped node, and cannot see that its installed directory is gone. No fix was tried, and no test shows this bug yet.
