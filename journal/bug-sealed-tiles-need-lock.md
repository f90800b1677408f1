# Open: after a power cut, an unverified segment is not served without a majority

**Found by** an independent tester of the operator's tools.

**How it showed.** One member started alone, after an upgrade from f1036ee or a `chown`. `tile/data/000` got 503 for the 15 s tested, while `/health/tiles` got 200. This is a regression: f1036ee serves the tile.

**Cause.** By reading: a segment without a valid verification record is compared with a root from an unsealed tile, which needs the lock after a power cut.

**Fix.** None was attempted.

**Test.** `TestUnverifiedSegmentIsServedByOneNodeAfterAPowerCut` is an expected failure. It covers `chown`, not the upgrade.
