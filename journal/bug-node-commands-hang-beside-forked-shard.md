# `node drain`, `add` and `remove` hung beside a forked shard

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** While a permanently halted shard was listed without `retired: true`, these commands waited without end, and did not name the fork.
- **Cause:** They waited for a change of the write set, which no sequencer commits after a fork.
- **Fix:** Every drain and removal is refused, and names the runbook's section. `node add` does not wait for such a shard.
- **Wrong guess:** At first only members were refused. An independent tester of that fix showed that other nodes wait too, after a rolling restart or as the shard's last sequencer.
- **Not changed:** A drain that began before the fork, or while the lock did not answer, waits until it is repeated.
- **Cost:** One read of the lock per shard. A drain of another node, which could succeed before any restart, now needs `retired: true` first.
- **Test:** `TestNodeCommandsEndBesideAForkedShard`.
