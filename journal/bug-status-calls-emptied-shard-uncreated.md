# `status` did not protect the only intact disk

**Found by** an independent tester of the operator's tools.

**How it showed.** Two members were emptied and the third was down. `status` called the cluster degraded and the shard "not created", and pointed to `shard create` and "Replace a dead host". It gave no warning to keep the third disk, which held the only copy.

**Cause.** The emptied nodes form a new embedded lock without a record of the shard, and the diagnosis did not consider that the absent node may hold it.

**Fix.** While a shard is not created and a storage node is down, the advice names that node, and says to erase no disk and not to create a shard that has ever signed. It no longer points to "Replace a dead host".

**Elsewhere.** The status page uses the same diagnosis.

**Cost and limits.** The answering nodes cannot distinguish this state from a new shard beside a failed host, so both get the advice, and `shard create` accepts both.

**Test.** `TestStatusProtectsTheOnlyIntactDisk`.
