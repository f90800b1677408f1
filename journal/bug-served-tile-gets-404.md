# A tile that one node had served got 404 from the next

**Found by** an independent tester who checked recorded histories, with a sequencer whose peer port was cut off.

**Cause.** A node serves what it knows to be committed, but a 404 relied on the published checkpoint, which follows the commit.

**Fix.** A 404 also needs the majority's accepted head to end before the tile. Otherwise the request waits up to 1 s for the outcome, and then gets
the tile or 503.

**Rejected or wrong.** Requiring a majority for every tile would stop reads during an outage.

**Elsewhere.** `get-entries` answered 400 in the same window, and uses the same read.

**Cost and limits.** While the lock is unavailable, tiles of accepted but uncommitted entries get 503 instead of 404.

**Test.** `TestAcceptedEntriesAreNotReportedAbsent`.
