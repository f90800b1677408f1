# A monitor that started during an outage raised no alert

Found by an independent tester of the clients and connectors.

**Symptom.** It exported only `tilelog_monitor_metadata_up 0`.

**Cause.** No rule used that gauge, and the others need the metadata.

**Fix.** `TilelogOutsideCheckFailing` includes it.

**Related code, cost and limits.** A saved conflict is still exported only once the metadata is readable.

**Test.** "the monitor starts while the log is unreachable" in `deploy/alerts_test.yml`.
