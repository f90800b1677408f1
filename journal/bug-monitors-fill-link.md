# Open: monitors can fill a node's link

**Found by** a review of the limits on reads.

**Cause.** While receipts are late, bulk reads are slowed to 1,333 tiles a second, whatever their size. At 200 KB each, that is 2.1 Gbit/s. The node does not know its link's speed.

**Fix.** None was attempted. A default cap could fall below the read rate that browsers require. `bulk_read_bytes_per_second` avoids the problem.

**Test.** `TestBulkReadsLeaveAGigabitLinkFreeWhileReceiptsAreLate` is an expected failure. It shows the rate, not its effect on commits.
