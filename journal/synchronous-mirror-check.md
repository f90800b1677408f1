# An independent attempt to fork the synchronous mode

**Result.** No fork, lost receipt or second index in 12 runs on real processes: 75 fault episodes, 433,835 receipts and 25,378 distinct checkpoints.
It found one outage that outlasted its cause, which is only partly fixed, and some wrong advice. The faults used the binary and the manual, and no test of the mode.

## Promises and episodes

| Promise | Episodes | Result |
|---|---|---|
| P1, P2 and P5 hold through crashes, pauses and any behavior of requests. | SIGKILL and SIGSTOP of one to all nodes. A bucket that is slow, down or silent, drops requests or responses, or executes a failed PUT up to 20 s later. | Held |
| Any majority resumes within 30 s of a power cut, also from copied, rolled-back or empty disks. | Backups of different ages, with members absent, and restores beside paused members. Backups from the asynchronous mode and from f6fdc95, also with their configuration files. | Safe. Usually 4 to 12 s, but see the first finding. |
| An earlier release signs nothing on such a backup. | f6fdc95 on its own restored disks, and its `recover`. | It halts. |
| A second copy of the cluster forks nothing. | A copy in another network namespace, with its own load, while the original runs or is paused. | Held. The copies depose each other. |
| A restored or emptied bucket alone is harmless. | A volume's snapshot, uploads and deletion, with and without a cold start, also before a rebuild. One stale disk beside a restored bucket with all members, and beside an emptied one with a member absent. | Held |
| `recover --from-mirror` keeps every receipt, and fences the old machines. | Interrupted, twice at once, on two empty clusters at once, with other names, beside old machines that run or return, and after the loss of a majority. | Held |
| No command but `mirror detach` signs without the bucket. | `recover` on restored disks while the bucket is down. `shard create` on empty disks, with an operator directory from before the creation. | Refused |
| Changes of the mode or the bucket, and `mirror detach`, lose nothing. | Each among crashes, the command also interrupted; then disks from before the change. | Held |
| A suspension, a freeze, a retirement and a new write set outlast a restore. | Each, followed by a restore of every disk. Shards were added and removed without a restart. | Held |
| The marker detects [each restore of files](bug-restore-skips-marker.md) in asynchronous mode. | Seven methods, twice each, with the bucket down. | All 14 were detected. |

## Method

A seeded script ran the episodes on three shards, under 150 or 200 submissions/s with 15% duplicates. Ten runs had three nodes, and two had five. One had a sealed segment, and one used SeaweedFS
instead of versitygw. A copy with a refreshed marker stood for a block-level snapshot. `verify-history` checked the clients' records, those of a second copy included.
Separately, a poller read the checkpoint of each node of both copies, and of the bucket, up to three times a second. Each had to be a prefix of the final tree, with sizes in the order of the timestamps.

Two to four runs shared three cores, so no duration here is a benchmark. Three more runs were ended without verification: two in the outage below, and one whose script could not observe the marker.

**Not covered:** witnesses, an external lock, wrong clocks, restored memory beyond SIGSTOP, real power loss, `apply` (the script installed the bundles), and the cases that the safety page lists as unsafe.

## Findings

| Finding | Status |
|---|---|
| A search of all 256 keys sent each read three more times if it took over 400 ms. On a saturated service, restored disks waited for over 90 s, and `recover --from-mirror` failed twice in a row. | Repeats now count against the limit of 64 requests. The next run with that seed passed. |
| That limit applies to each node and shard, and a search that times out keeps nothing. With versitygw on a fifth of a core, five nodes with a restored bucket waited for over 3 minutes, until other load ended. Several rebuilds needed a second or third command. | A search now starts with 8 reads, and follows their queue delay. `TestConcurrentSearchesOfASaturatedServiceSucceed` fails without that; the run was not repeated. A search without a hint takes 8 round trips instead of 5. |
| Disks from before a change of the bucket do not resume. `status` advised the former mirror or `mirror detach`, which both risk a fork. That command refused, with an empty reason. | Both messages and the runbook now name `recover --from-mirror`, which worked. |
| Beside an old cluster that still commits, a rebuild can lose every race for the ring. | It is safe, and the runbook now has the remedy. |
| An emptied bucket and a cold start need `recover`, but the runbook promised no command. | The runbook is corrected. |
| A timeout of the probe was reported as a service that refuses `If-Match`. | Fixed |
| While the bucket is too slow to answer, `status` calls a total loss "degraded", with a caveat. Two concurrent rebuild commands cancel each other's takeovers until one gives up. | Unchanged |

## Review of changed tests

| Test | Verdict |
|---|---|
| `TestRollingUpgrade` | It had lost the upgrade without a mirror, and now runs both. |
| The status page's patterns | That of a failover is stricter. That of a move accepted any text for the nodes, and requires their names again. |
| `TestFormerPairAfterRecover`, and the others that were set to asynchronous | As strict: their assertions are unchanged, and they had always run in that mode. No test of retirement with a removed or deviating mirror runs in synchronous mode. |
| The marker's tests | Stricter, with seven partial restores instead of three. The cases of a damaged counter went with the counter; `TestDamagedEndIsNoRestore` replaces them. |
| Retirement, the merge delay and the write limit | Stricter: expected failures became assertions. |
| `TestRevertedFreezeTimeNeedsNoRestartOfUnchangedNodes` | Equivalent, for nodes that reload. |
| `TestRangesOfObjects` | It replaces a test of absent and overlong tiles, and no longer shows that an overlong one is refused. |
| The simulation's checker | It permits stale reads only beside a clone with an intact ring, as the safety page does. |
| `TestStatusNamesFullDiskOfAnotherNode` | It searched the progress lines of `status --wait`. It now reads the status after that wait. |
