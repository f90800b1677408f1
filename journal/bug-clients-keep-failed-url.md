# `submit` never switched to its other `--url`

- **Found by:** A tester of the clients, as a lead. A developer reproduced it with mock nodes.
- **Symptom:** The first node served its metadata, and then answered 503 or closed the connection. `submit` retried it until the timeout, although the second node worked. After a 404 it failed at once.
- **Cause:** The list of nodes served only to read the metadata.
- **Fix:** The submission and the proof of inclusion also run at the next node, after a failure or 2 s. A 400, a 403, an invalid SCT and a violated SCT remain final.
- **Failed attempt:** The first fix omitted the metadata, so an independent tester found that a paused first node still cost 10 s.
- **Elsewhere:** `get-entry` had the same fault. `monitor` checks each URL separately.
- **Cost:** A slow node's submission is repeated at another node, which answers it as a duplicate.
- **Test:** `TestClientsSwitchToAnotherURL`, `TestCatalogReadSwitchesFromASilentURL`, `TestFinalAnswerDoesNotWaitForAnotherURL`.
