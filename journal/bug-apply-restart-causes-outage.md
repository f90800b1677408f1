# `apply` restarted a node that nothing could replace

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With one host dead or removed, writes stopped for up to 3.7 s without `--allow-outage`.
- **Cause:** `CheckRestart` counted the nodes that were down, not those that remained.
- **Fix:** It counts the remaining hosts of each role, for each step of the run, before any host changes.
- **Elsewhere:** A write set that has shrunk to two has no majority without either member, so each restart waits up to 30 s for it to grow. That wait has no test of its own.
- **Cost:** Such restarts need `--allow-outage`.
- **Test:** `TestRestartKeepsEveryMajority`, `TestRestartKeepsOneNodeOfEachRole`.
