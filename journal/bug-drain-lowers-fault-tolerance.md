# A drain left fewer hosts with a role than f failures need

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With `write_set_size: 5`, one of five lock nodes could be drained, and so could one of two `submit` nodes. `status` stayed healthy after its stop, but f failures then stopped all writes.
- **Cause:** The drain and `status` required 3 hosts with `lock`, and 1 with `submit` or `read`. `config check` had its own, higher numbers.
- **Fix:** All three use `topology.GetMinHostCount`, with the numbers of `config check`.
- **Elsewhere:** `node remove` and restarts keep their lower numbers. One handles a host that is already lost, and the other is temporary.
- **Cost:** Such a drain needs a successor first. A cluster that was already drained below these numbers is degraded while the drained node is stopped.
- **Tests:** `TestDrainKeepsTheHostCountsOfAClusterFile`, `TestStoppedDrainedNodeIsAProblemBesideOneSubmitHost`.
