# `recover` waited 30 s and failed while a shard was being imported

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Between `import copy` and the cutover, `recover` resumed the other shards, and then exited with status 1.
- **Cause:** It [skipped only a shard whose absence is proved](bug-recover-waits-for-uncreated-shards.md), and retried the sequencer's refusal of a reserved one.
- **Fix:** That refusal is final if the lock shows the reservation and no node has a later head. The shard is then skipped, unless it was named.
- **Test:** `TestRecoverSkipsAShardThatIsBeingImported`.
