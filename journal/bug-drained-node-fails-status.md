# A drained and stopped node kept `status` at exit status 1

- **Found by:** A review of the manual's procedures, and confirmed by a unit test.
- **Symptom:** After "Drain a node", the upgrade loop, which begins with `tilelog status`, did not start. `status` also advised starting the node.
- **Cause:** Every silent node counted as a failure.
- **Fix:** A drained one is only mentioned. If its drain was incomplete, the missing members and copies are reported as a problem.
- **First attempt:** It exempted every drained node. An independent tester then took the `lock` role from its successor, and `status` stayed healthy with two voters. The exemption now needs the numbers of hosts that the drain required.
- **Test:** `TestDrainedAndStoppedNodeIsNoProblem`.
