# A restarted node read its index from disk once for each unsealed entry

**Found by** [the earlier bugs' scripts](finds-after-the-mirror.md). One of them passed, but its node served 7 s after a restart instead of 1 s. The first guess, a contended machine, was wrong: f6fdc95 took 2 s on the same core.

**Cause.** After a start, the index compares one key of each segment, and every unsealed entry, with the log. [To keep the old keys' pages out of the cache](index-filter-table.md#the-page-cache), each of those lookups opened
the file, read, and evicted the page. A tail has 65,536 keys or more, which share a few pages, and the scheduler charges 1,024 of them as one read. The lookups took 84% of the restarted node's CPU time.

**Fix.** A comparison of several keys uses the page cache, as submissions do. The single key of an old segment still bypasses it.

| Three alternating runs, with three nodes and 65,600 unsealed entries on one core | Before | After |
|---|---|---|
| Time until the node is `ready` | 7, 7, 5 s | 1, 1, 1 s |
| Its CPU time until 6 s later | 3.1, 3.4, 1.9 s | 0.65, 0.59, 0.48 s |

**Cost.** In a large index, the tail's lookups can add a filter page for each key to the cache, as their submissions did. That was not measured.

**Test.** `TestComparisonOfATailDoesNotReadTheDiskForEachKey` counted 617 uncached reads for 1,024 keys before.
