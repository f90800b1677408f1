# An idle journal stayed at eight times the unsealed entries

**Found by** an independent tester of the commit path.

**Cause.** One compaction moves at most one file's length, and only a trim or a new journal file started the next.

**Fix.** A compaction that leaves sparse journal files schedules another.

**Elsewhere.** A shard's own files have the same limit per compaction, but no promised bound, and are unchanged.

**Cost and limits.** The remaining entries are copied right after the trim, instead of with later traffic.

**Test.** `TestIdleJournalShrinksToItsBoundAfterTrim`.
