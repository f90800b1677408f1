# Open: after a power cut, an unverified segment is not served without a majority

**Found by** an independent tester of the operator's tools.

**How it showed.** One member started alone, after an upgrade from f1036ee or a `chown`. `tile/data/000` got 503 for the 15 s tested, while `/health/tiles` got 200. This is a regression: f1036ee serves the tile.

**Cause.** By reading: a segment without a valid verification record is compared with a root from an unsealed tile, which needs the lock after a power cut.

**Fix, for `chown`.** The record covers the file's creation time instead of its change time, where the file system has one. A restored file still has another.

**Still open** for a segment without a record: the first start after the upgrade, or after a restore, if it reaches no write set. Comparing the file with the node's own WAL was rejected,
because a directory from another tree agrees with itself, and its tiles would be [served as immutable](bug-foreign-segment-served.md).

**Test.** `TestFileStaysVerifiedAfterChown`. `TestUnverifiedSegmentIsServedByOneNodeAfterAPowerCut` deletes the records, and is an expected failure.
