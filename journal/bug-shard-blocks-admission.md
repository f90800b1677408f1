# One shard's backlog refused the submissions of all shards

**Problem.** [Admission by queue delay](admission.md) replaced each shard's window by one for the node. A shard can have a backlog of its own:
its calls time out, or its [sealing lags](sealing-back-pressure.md). Its entries then held the node's credits for 1.5 s each, and all other jobs waited
behind them, duplicates included. The load model has one shard, and could not show this.

`TestFaultyShardDelaysNoOtherShard` sends 1,000 submissions/s for 8 s of simulated time, 96% of them to the faulty shard.

| Late or refused, of the healthy shard's 320 | Calls time out | Sealing lags |
|---|---|---|
| One window | 248 | 236 |
| A queue and a window for each shard | 0 | 0 |

**Choice.** The rules are unchanged, but each shard has its own controller, and the jobs that need no commit have one that is never limited.
A batch still takes jobs by priority over all shards, so an overload of the processors sheds as before.

**Cost.** When two shards together overload one commit path, each gets an equal window, whatever the priorities in its queue. That was also so before the single window.

**Not built.** One window that applies only to the shards that report a backlog would keep the priorities there too. It needs a second queue, and a rule for the entries that are in flight when a shard changes sides.
