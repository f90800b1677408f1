# `node drain`, `add` and `remove` hung beside a forked shard

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** While a permanently halted shard was listed without `retired: true`, these commands waited without end, and did not name the fork.
- **Cause:** They waited for a change of the write set, which no sequencer commits after a fork.
- **Fix:** The drain and the removal of a member are refused, and name the runbook's section. `node add` does not wait for such a shard.
- **Not changed:** A drain that began before the fork, or while the lock did not answer, waits until it is repeated.
- **Cost:** One read of the lock per shard.
- **Test:** `TestNodeCommandsEndBesideAForkedShard`.
