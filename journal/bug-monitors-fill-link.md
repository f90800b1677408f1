# Monitors could fill a gigabit link while receipts were late

[The scheduler](scheduler.md) has since replaced this pacing.

**Found by** a review of the limits on reads.

**Cause.** While receipts were late, bulk reads were slowed to 1,333 tiles a second, whatever their size. At 200 KB each, that is 2.1 Gbit/s. The node does not know its link's speed.

**Fix.** The pause after a tile still follows the excess latency of receipts, but its limit now grows with the tile's size, so that the rate can fall to 80 MB/s. Two nodes then still serve
40 monitors at 4,500 entries/s. A fixed cap was rejected, because it would throttle a node that has spare capacity. Each slot of the other slowed classes already sends at most 40 MB/s.

**Cost.** While receipts are late for any cause, monitors of a node with a faster link get less than before. A link below 1 Gbit/s still needs `bulk_read_bytes_per_second`.

**Test.** `TestBulkReadsLeaveAGigabitLinkFreeWhileReceiptsAreLate` counted 269 MB/s before. It shows the rate; the effect on commits was not measured on a real link.
