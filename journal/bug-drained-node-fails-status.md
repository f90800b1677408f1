# A drained and stopped node kept `status` at exit status 1

- **Found by:** A review of the manual's procedures, and confirmed by a unit test.
- **Symptom:** After "Drain a node", the upgrade loop, which begins with `tilelog status`, did not start. `status` also advised starting the node.
- **Cause:** Every silent node counted as a failure.
- **Fix:** A drained one is only mentioned. If its drain was incomplete, the missing members and copies are reported as a problem.
- **Test:** `TestDrainedAndStoppedNodeIsNoProblem`.
