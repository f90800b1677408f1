# After a power cut, an unverified segment was not served without a majority

**Found by** an independent tester of the operator's tools.

**How it showed.** One member started alone, after an upgrade from f1036ee or a `chown`. `tile/data/000` got 503 for the 15 s tested, while `/health/tiles` got 200. This is a regression: f1036ee serves the tile.

**Cause.** By reading: a segment without a valid verification record is compared with a root from an unsealed tile, which needs the lock after a power cut.

**Fix, for `chown`.** The record covers the file's creation time instead of its change time, where the file system has one. A restored file still has another.

**Fix, for a segment without a record,** as at the first start after an upgrade or a restore of the segments. If the write set gives no root within 300 ms, the file is served if the node's own WAL has its root.
That was first rejected, because a directory from another tree agrees with itself, and its tiles would be [served as immutable](bug-foreign-segment-served.md). But a WAL that the copy marker shows to be a copy supplies no root,
and a whole volume, which the marker does not detect, has valid verification records anyway. The comparison writes no record, so the published root is checked later.

**Cost and limits.** Each such read waits for up to 300 ms. A node whose WAL is a copy, or has not trimmed the segment, still answers 503. Without creation times in the file system, the marker detects no copy.

**Test.** `TestFileStaysVerifiedAfterChown`, `TestUnverifiedSegmentIsServedByOneNodeAfterAPowerCut`, `TestOnlyAnOriginalWALSuppliesSealedRoots`.
