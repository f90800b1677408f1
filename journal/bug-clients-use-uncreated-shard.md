# Clients treated a shard that is not created as active

Found by an independent tester of the clients and connectors.

**Symptom.** `submit` chose it over an active shard, and `monitor --once` failed.

**Cause.** An absent status counted as active, and only the gauge exempted such a shard.

**Fix.** `submit` prefers a shard that declares its status. `monitor --once` prints "not created", unless it has saved a checkpoint of that shard.

**Related code, cost and limits.** A shard without a status is still the last choice, because other logs omit the field.

**Test.** `TestFindByNotAfterPrefersDeclaredStatus`, `TestRunOnceFailsUncreatedShardOnlyAfterItsFirstCheckpoint`.
