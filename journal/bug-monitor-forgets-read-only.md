# A running `monitor` forgot that a shard is read-only

**Found by** an independent tester of migration.

**How it showed.** After a power cut, the monitor read the metadata from the only running node. It then failed `freshness` on the healthy cluster; by reading, until its next metadata read, up to 60 s later. This is a regression: f1036ee passes.

**Cause.** The node omits an unknown status, the client assumes `active`, and `MonitorSet.addLogs` lets that assumption replace a declared status.

**Fix.** Only a declared status replaces the known one.

**Test.** `TestMonitorKeepsReadOnlyStatusIfMetadataOmitsIt`.
