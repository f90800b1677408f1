# The upgrade tests could pass without an upgrade

- **Found by** a review of the tests.
- **Symptom and cause.** `TestRollingUpgradeAndRevert` started from `HEAD` by default, so it upgraded a release to itself. Both upgrade tests
  skipped without the git history, also in CI. No fixture was written by the released f1036ee.
- **Fix.** The rolling upgrade starts from f1036ee, and reverts to it. With `CI=true`, a missing commit fails both tests.
  `TestEveryFixtureOpens` opens `format-2-f1036ee.tar.xz`.
- **Elsewhere.** Two other checks were suspected, and each was run with its fix removed. Without the issuer flush at start,
  `TestIssuerDamageThatOnlyAFlushFindsReplacesTheWAL` fails. Without the suspension of stalled downloads,
  `TestStalledDownloadsYieldTheirMemoryAndStillFinish/get-entries` fails. `stress saturated-link` still needs `--megabits 100` to show the latter fault.
