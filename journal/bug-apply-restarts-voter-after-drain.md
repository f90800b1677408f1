# `apply` restarted a voter directly after a drained node's stop

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** One of four lock nodes was drained and stopped, and `apply` restarted another at once. No receipt came for 5.7 to 6.7 s in five of six runs.
- **Cause:** The guard omitted the drained node as soon as it was down, but it remains a voter for 10 s.
- **Fix:** If the lock has no majority with that voter counted, the first such restart waits until 15 s after `apply` has connected. Operators cannot read the lock's voters.
- **Cost and limits:** Up to 15 s per run while such a node is listed. A node that is stopped during the run is not covered.
- **Test:** `TestRestartWaitsUntilAStoppedDrainedNodeIsNoVoter`.
