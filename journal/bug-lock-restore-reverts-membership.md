# Restoring the external lock undid `node remove` and `node drain`

**Found by** an independent tester of membership. A removed node was listed as down again, and a drained one could receive data.

**Cause.** A record with a boot ID always won over a known removal, and the draining flag had no version.

**Fix.** Drains are counted as removals are, also in the cache file. When a node reads the whole table, it keeps a decision with a higher count, and rewrites the record.
Single changes are still trusted. Applying the rule to them too was rejected: a removed node that starts with a stale disk, and a node of the previous release, both write lower counts.

**Elsewhere.** A cached removal did not hide a seed, so a removed node counted in the lock's cold start until the next `apply`. The cache now yields tombstones.

**Tests.** `TestDrainAndRemovalOutlastRestoreOfLock` and `TestRemovedSeedStaysRemovedWithoutLock` failed before.
