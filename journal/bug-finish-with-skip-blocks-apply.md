# A refused `--rotate-ca finish --skip` deleted the old CA

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A running node was skipped in `switch` and `finish`. `finish` was refused after it had deleted `ca-previous`, and every later `apply` refused that node's old certificate.
- **Cause:** The run that completes the previous step inherits `--skip`, so it passed although the node lacked that step.
- **Fix:** Before `switch` and `finish`, that run is refused if a skipped `lock` or `storage` node is up, and its restart digest differs from its bundle's.
- **Elsewhere:** `prepare` removes no trust, so it has no such check. Nodes with neither role may still be skipped, as `TestAuthorityRotationSurvivesUnreachableHosts` shows. `init --rotate-ca` does not contact the cluster.
- **Cost:** The rotation waits until such a node is reachable or stopped, also if its pending change is unrelated to the CA.
- **Test:** `TestRotationKeepsTheOldAuthorityForASkippedRunningNode`.
