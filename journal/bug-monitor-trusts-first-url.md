# `monitor` never checked a shard that its first URL did not list

**Found by** an independent tester of the clients.

**How it showed.** The first `--url` was a node with an outdated configuration. After 75 s, the monitor had no series for the newest shard, and `metadata_up` was 1.

**Cause.** The first complete catalog was taken for the cluster's.

**Fix.** The monitor merges the catalogs of all URLs by origin. A shard is inactive only if no node lists it with another status.

**Failed attempt.** At first, any node could declare a shard inactive. A tester showed that one wrong file then ended the checks of a live shard.
The checks of an inactive shard now also resume once it is listed with another status.

**Elsewhere.** `submit` and `get-entry` use the merged catalog if the first has no matching shard.

**Cost.** Each read of the catalog waits for the slowest URL. A retired shard is checked, and fails, while an outdated node still lists it.

**Test.** `TestMonitorChecksShardsThatAnyNodeLists`.
