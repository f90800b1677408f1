# Repair stopped while the coordinator lacked the shard

- **Found by:** An independent tester of storage.
- **Symptom:** 4 of 6 segments lacked copies 75 s after a node died.
- **Cause:** The coordinator was chosen among all storage nodes.
- **Fix:** The first of three ranked hosts that has the shard coordinates it.
- **Elsewhere:** Such a node also reported an empty inventory, so its drain ended at once; it now refuses, and its catalog record counts.
- **Cost:** Two more nodes per shard call the coordinator in each poll.
- **Test:** `TestRepairContinuesIfTheCoordinatorLacksTheShard`, `TestNodeThatLacksTheShardStillCountsAsItsHolder`.
- **The index:** Each partition that was assigned to such a node had one replica less. A storage node now publishes a prefix of each log ID in its membership record, and the assignment replaces a node that lacks the log like one that is down
  (`TestPartitionsHaveAllReplicasWhileANodeLacksTheShard`). A node of an earlier release is presumed to have every log. While a rollout removes a shard from the files, the remaining nodes start builds that they will not need.
