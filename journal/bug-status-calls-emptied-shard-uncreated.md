# Open: `status` does not protect the only intact disk

**Found by** an independent tester of the operator's tools.

**How it showed.** Two members were emptied and the third was down. `status` called the cluster degraded and the shard "not created", and pointed to `shard create` and "Replace a dead host". It gave no warning to keep the third disk, which held the only copy.

**Cause.** By reading: the emptied nodes form a new embedded lock without a record of the shard, and the diagnosis does not consider that the absent node may hold it.

**Fix.** None was attempted.

**Test.** `TestStatusProtectsTheOnlyIntactDisk` is an expected failure. It does not follow the advice.
