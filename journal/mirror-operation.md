# Operating a synchronous mirror

**Problem.** [Commits that wait for the mirror](mirror-commits.md) change what an operator sees and may do: the mode must wait for an upgrade, a bucket can no longer be
swapped in the file, an idle shard signs every 12 s, and a lost bucket stops the log.

## Knowing that every node is upgraded

Each node publishes `protocol_version` in its own membership record. The previous release decodes records into a structure without that field, so it can only drop it,
and the node then writes it again. The cache file omits it, because the previous release's checksum covers only its own fields.

A node is therefore *unknown* while it registers, and if it has been down since the lock was founded. That may delay entering the mode or a suspension, and nothing else.
Asking the members in each poll was rejected: an old submit or read node parses heads too.

## `apply`

| Question | Decision | Rejected |
|---|---|---|
| Where does the mode in force come from? | The lock's record of each shard. An upgrade changes the mode without changing a file, so a difference of files shows nothing. | Writing the default into the nodes' files. The previous release would refuse them. |
| May the location change? | Only while every shard is asynchronous. If the lock is unreadable, the installed file decides. | An option to override it, which `mirror detach` already is, with its checks. |
| How long does it wait? | `--start-timeout`, which does not run while members verify their disks before leaving. It does not wait for outdated nodes. | No limit: with a wrong bucket name it would never return. |

Reading the design for this found a fault. While an asynchronous bucket A is replaced by a synchronous bucket B, a majority proposes the mode before the sequencer restarts, which
then opened a ring in A. A sequencer now enters the mode only if its own file asks for it.

## Suspension

It is a field of the head and no lifecycle, because lifecycles only increase. Such a head has envelope version 2, so an old sequencer cannot drop it silently. The refusal is made where a
frozen shard's is, after the window of recent keys, so duplicates need no rule. It is 503, which CAs retry; 403 would make them drop the log. It has its own finding and alert, so the
alert on refusals stays meaningful during maintenance.

## What assumed a checkpoint every second

| Part | Fault on an idle synchronous shard | Now |
|---|---|---|
| `/health` | It would fail for 7 of every 12 s. | The mode's interval plus 4 s |
| `status`, the status page, `TilelogShardStalled` | An outage for 2 of every 12 s. A scrape interval that is a multiple of 12 s could see only those. | The interval plus 9 s. `status` keeps 10 s once a takeover has failed. |
| `checkpoint.witnessed` | Each new checkpoint expired the previous one before a witness had answered. | The direct predecessor is kept for one interval. |
| `reject_expired` | The bound on the present time, from the checkpoint, was up to 11 s early. | The mode's interval |
| `TilelogReceiptsSlow` | 250 ms is below a PUT's p99. | 750 ms, with a histogram bucket there |

The lag of a source is measured from the time of the read, and `monitor --max-age` is a minute, so neither changed. Using the age of heartbeats to fail `/health` earlier was rejected: no member has
a heartbeat of the new epoch during a takeover, which must not fail the check.

A refusal during an outage of the bucket needed no new code. The term ends after 3 s without a PUT's result, and the submit nodes then treat the shard like any other without a sequencer.

**Check.** Tests that were written without a mirror were run once with a synchronous one. Of 50 tests of the manual, 45 passed: three expect a refusal or a halt that the mirror makes
unnecessary, and two could not install their own. Of 42 tests of health, clocks, procedures and faults, 31 passed. Two of the others expect a write set of two, seven a halt or a refusal after a rollback, and one
replaces a node's outside evidence. The last forbids a text in the progress lines of `status --wait`, which appear if the wait exceeds a second.
