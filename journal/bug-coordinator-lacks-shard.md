# Repair stopped while the coordinator lacked the shard

- **Found by:** An independent tester of storage.
- **Symptom:** 4 of 6 segments lacked copies 75 s after a node died.
- **Cause:** The coordinator was chosen among all storage nodes.
- **Fix:** The first of three ranked hosts that has the shard coordinates it.
- **Elsewhere:** Such a node also reported an empty inventory, so its drain ended at once; it now refuses, and its catalog record counts. The index still assigns it partitions.
- **Cost:** Two more nodes per shard call the coordinator in each poll.
- **Test:** `TestRepairContinuesIfTheCoordinatorLacksTheShard`, `TestNodeThatLacksTheShardStillCountsAsItsHolder`.
- **Open:** Each partition that is assigned to such a node has one replica less. `TestPartitionsHaveAllReplicasWhileANodeLacksTheShard` is an expected failure.
