# Damage to a write-ahead log raised no alert

**Found by** an independent tester of the operator's tools.

**Cause.** The damage was logged, but not counted.

**Fix.** `tilelog_wal_damaged_total` counts discarded records, replaced copies and rebuilt issuer indexes, and `TilelogDataDamaged` uses it.

**Elsewhere.** Damage to the lock's files is still not counted.

**Cost and limits.** Install the new `alerts.yml`.

**Test.** `TestDiscardedJournalIsCounted`, and a case in `deploy/alerts_test.yml`.
