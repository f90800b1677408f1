# Open: a segment is not served after all its holders restart with full disks

**Found by** the developers, by reading.

**Cause.** A boot that cannot write its data directory opens only the components of the read role, and reads every segment from its peers. Those are in the same state.

**Not attempted.** Such a boot could read its own segments. But it does not hold the directory's lock, and a read can rename a damaged file or report a disk fault, so the segment directory would need a read-only mode.
A node without a copy would also need its peers to answer while they are down for every other purpose. Freeing space on one holder ends the outage.

**Test.** `TestSegmentIsServedWhileAllItsHoldersHaveFullDisks` is an expected failure.
