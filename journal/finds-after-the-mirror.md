# The earlier bugs' scripts after the synchronous mirror

Since [the last run](finds-after-write-path.md), flow control was redesigned, commits wait for the mirror by default, and shards load without a restart.
The 95 scripts of earlier bugs and the 9 of public reports ran again. **None showed a fork, a loss or a wrong answer. They showed three regressions, and two older causes of outages. All five are fixed.**

Method: the 95 unchanged scripts ran once on 9ee9f25, three at a time with one core each, partly beside compilers. The machine's load average was 15 to 90 on 32 cores, and steal was not recorded.
Times are therefore no benchmark. 77 passed, against 86 before. Of the reports, only `mirror-lacks-metadata` ran on that commit; the others ran after the first two fixes.

## Bugs

| Script | Result on 9ee9f25 | Kind | After the fix |
|---|---|---|---|
| `connectors/rolling-restart-refuses-clients` | 6 of 15,609 requests got 503. | [A regression](bug-restarted-node-refuses-reads.md): the startup hold was deleted. | 0 of 15,090 |
| `mirror-lacks-metadata`, and two other reports with its mock | `shard create` failed after 30 s. | A regression: [listings without tags](#listings-without-tags). | They pass with that mock. |
| `storage/unsealed_segment_presumed_lost` | It passed, but the node served after 7 s instead of 1 s. | [A regression](bug-restart-reads-disk-per-key.md): one disk read for each unsealed key. | 1 s |
| `commit/stalled-appends-no-failover` | A write gap of 38 s | [Two older causes](bug-stalled-appends-no-failover.md#two-remaining-causes), which show in about half of the runs | 0.9 to 2.1 s in 15 runs |

The first guess for the last row was a regression, because five earlier runs had passed. Alternating runs with f6fdc95 refuted it.

## Listings without tags

The reports' mock lists only keys. [S3's reference](https://docs.aws.amazon.com/AmazonS3/latest/API/API_Object.html) marks `ETag` as not required, as it does `Key`, and the manual of f6fdc95 did not ask for it.
The command printed `LIST logs/test/mirror/ring/000: the response has no ETag` after 3 s, but behind "did not complete the request in time", and waited for 30 s.

| Option | Verdict |
|---|---|
| Refuse such a service in the probe | It needs more code than supporting it, and the service would have to stay asynchronous. |
| The store reads each key that is listed without a tag | A second search, with its own concurrency and retries. |
| **The search takes such a key's tag from its own read** | Chosen. It already reads every key if one seems missing. The change is two conditions. |

R4 only needs each tag to be older than the claim, which holds for reads too. A key that the listing lacks still counts as missing.
A failover on such a service always reads all 256 keys, which [takes about 0.8 s instead of 0.1 s](ring.md#the-time-of-a-failover). `TestCompetingWritersWithoutTagsInTheListing` repeats the seeded schedules with such a listing.

## Scripts that needed an adaptation

Each passes in a scratch copy that tests the same promise. Every script with a mirror ran in both modes, except for `slow-link-never-fills-mirror`.

| Script | Cause | Adaptation |
|---|---|---|
| `connectors/one-node-without-mirror-forks`, `refused-claim-signs-on-retry` | Deliberate: rolled-back or copied disks resume from the bucket. The scripts count any receipt as a fork. | The indexes must differ, and the later leaf hashes must extend the earlier ones. |
| `connectors/current-witness-ignored`, `slow-link-never-fills-mirror` | Deliberate, and upgrade step 1: no receipts while the bucket is down. | Asynchronous, where the first also runs `recover`. Synchronous, the first resumes by itself in 1 s. |
| `operator/apply-restarts-for-mirror-credentials`, `migration/failed_read_only_import_disables_age_check`, `read_only_import_ignores_silent_mirror`, `rebuild_refused_with_external_lock` | Their mocks have no LIST, which the manual of f6fdc95 already required. The error names the request. | The mocks list keys, and keep modification times. |
| `storage/coordinator_lacks_shard` | Deliberate, and in the changelog: a node is replaced after 10 minutes. | `node remove` |
| `migration/fsck_passes_damaged_member` | Deliberate, and in the changelog: `--confirm`. | As last time |
| `commit/handover-loop-missing-shard` | It cuts off the end of a generated file. That is now `version`, so the node did not start. | It keeps that line. |
| `commit/issuer-index-404` | On one core, 5 s of load did not rotate the journal. | It repeats the load until the index exists. |
| `operator/apply-stuck-after-seed-change`, `drain-ignores-newer-shards`, `migration/rebuild_refused_with_external_lock` | Refusals that f6fdc95 has too | The first requires that no host changed. The others follow the error's advice, and must then succeed. |
| `per-key-write-limit` | The synchronous mode does not update the generation record. | It times the ring's writes instead. |

**Three scripts passed without reaching their trigger.** Comparing each last line with the earlier run's found one, and reading the shared code another.

| Script | Why | Adaptation |
|---|---|---|
| `commit/restart-stops-shard-missing-on-member` | The node with the cut file had exited. | It keeps `version`, and requires that the node runs. |
| `operator/apply-restart-causes-outage` | A new shard needs no restart. | It changes `trusted_proxies`, which `apply` refuses as expected. |
| `migration/cutover_checks_entry_timestamps_after_fence` | As last time | `--final-checkpoint` |

## Other results

- `frontend/certificate-encodings` failed on the known issue of the PSS mask, which has since been fixed.
- `history/lossy_sequencer_not_replaced` failed once, with 30% refused and no takeover, while other tests shared its one core. In four runs without them, the shard moved after 4 or 5 s, and nothing was refused.
  The monitor compares a node with its peers, so a delay that all share can hide the loss; that explanation was not tested.
- The rolling restart still fails if its one core is shared. Beside other tests, 897 and 578 requests failed, mostly submissions that were refused as overload.
  Beside one busy loop, 0, 1 and 780 failed, against 35, 3,460 and 42,622 on f6fdc95, so that is no regression. With a core of its own, none failed in three runs.
- `history/one_way_failover_slow` passed seven of eight runs, with gaps of up to 1.28 s. The other had one of 1.67 s, while a compiler shared its core.
- The three reports that failed last time now pass. In two runs, the slowest reader of `get-entries` got 8,115 and 3,789 entries/s, while the log grew by 2,334 and 1,193/s.

## Repetitions

The adapted scripts make 125 cases, with both modes and a few variants. On a064b20, 123 passed; the others are the rolling restart with 578 errors and the gap of 1.67 s above.
The 41 cases whose bug is a fork, a loss or a wrong answer passed again after the last fix, on 4dac3bd, and later on 57a79c0.

**Not run:** the scripts' controls and most of their variants, and the tools `history/run_faults.py`, `check_refusals.py` and `test_checker.py`.
