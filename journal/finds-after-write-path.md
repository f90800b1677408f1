# The earlier bugs' scripts after the write path's redesign

The redesign changed blocks, the WAL's format, sealing, the index and the submit path. The question was whether it brought back a bug of
f1036ee. 95 scripts reproduce those bugs on running clusters, and 9 more reproduce public reports. **None showed a regression.**

Method: every script ran once on dc5ba8c, three at a time on 4 cores of a busy machine (load average 33 to 66 on 32 cores; steal was not recorded).
Times are therefore no benchmark. After the last changes to sealing and copying, `commit/*`, `storage/*`, `history/served_tile_gets_404` and
`migration/fsck_fails_during_sealing` ran again on c149cc2, and all 26 passed.

| Area | Scripts | Passed on dc5ba8c |
|---|---|---|
| commit | 11 | 10 |
| frontend | 13 | 12 |
| storage | 13 | 13 |
| history | 3 | 1 |
| migration | 13 | 11 |
| membership | 17 | 17 |
| connectors | 13 | 12 |
| operator | 12 | 10 |
| All | 95 | 86 |

## The nine that did not pass

| Script | On f6fdc95 | Cause |
|---|---|---|
| `commit/issuer-index-404` | Passes | It did not reach its trigger, a journal rotation after 5 s of load, while compilers shared its cores. It passed with 20 s of load, and unchanged on c149cc2. The first guess, that compression had removed the rotation, was wrong. |
| `migration/fsck_passes_damaged_member` | Passes | Deliberate: `shard create` needs `--confirm` for a supplied key without outside evidence. The script also searches the WAL for a whole certificate, which a compressed block need not contain. With `--confirm` and a search for the signature's last 24 bytes, `fsck` reported all four kinds of damage. |
| `history/lossy_sequencer_not_replaced` | Failed 3 of 4 | Known issue. Refused attempts: 52, 31, 19 and 32%, against 0.2, 26, 24 and 39% on f6fdc95. The last three pairs ran side by side. The share depends on when a takeover happens by chance. |
| `history/one_way_failover_slow` | Fails | Known issue. Gaps of 0.9 to 1.6 s in both versions. |
| `frontend/certificate-encodings` | Fails | Known issue: the PSS mask case. |
| `connectors/current-witness-ignored`, `migration/rebuild_refused_with_external_lock`, `operator/apply-stuck-after-seed-change`, `operator/drain-ignores-newer-shards` | The same results | Deliberate refusals, which the scripts count as failures. |

`membership/read-certificate-changes-membership`, which fails on f6fdc95, now passes.

## Passes that needed a second look

- `migration/cutover_checks_entry_timestamps_after_fence` passes in both versions without reaching its check, because the cutover refuses the stopped source first.
  With `--final-checkpoint`, the cutover refuses the entry's timestamp before the fence, as expected.
- `commit/stalled-appends-no-failover` had write gaps of 1.1 to 2.2 s in five runs, and 1.3 to 2.3 s in three on f6fdc95.
- `commit/journal-exceeds-bound` had peaks of 676 and 681 MiB, and 712 MiB on f6fdc95.

## Other cases

These passed once on c149cc2:

| Script | Cases |
|---|---|
| `commit/marker-refresh-hides-restore` | `HARD_LINKS=1` |
| `commit/stale-settings-on-submit-node` | `ALL_ROLES=1` |
| `commit/wrong-final-tree-head` | `NO_FAULT=1` |
| `connectors/refused-claim-signs-on-retry` | `MODE=deleted`, `write-outage` |
| `frontend/removed-root-stays-accepted` | `TRIGGER=down` |
| `frontend/slow-reader-truncated` | `TRIGGER=sigterm` |
| `frontend/stale-roots-after-wipe` | Default; it has no report, so the runner omits it |
| `membership/drained-node-counts-in-lock-majority` | `VARIANT=crash`, `recover` |
| `membership/ready-without-shard-loses-receipts` | `VARIANT=fork` |
| `membership/unreachable-sequencer-not-replaced` | `VARIANT=two-sequencers` |
| `operator/apply-restart-causes-outage` | `VARIANT=removed` |
| `operator/removed-root-stays-accepted` | `VARIANT=role` |

**Not run:** every other case (such as `CONTROL=1`, `REBUILD=1`, `MIRROR_FAULT`, `FILE_NAME`, `THROTTLE`, and other sizes or counts), and the tools
`history/run_faults.py`, `check_refusals.py` and `test_checker.py`.

## Public reports

All nine fail on f6fdc95. On dc5ba8c, `large-certificate`, `get-entries-not-compressed`, `post-quantum-chain-gets-sct`, `issuer-name-encoding`,
`browser-log-list` and `mirror-lacks-metadata` pass. These still fail:

| Report | Result |
|---|---|
| `per-key-write-limit` | The mirror's checkpoint was not written for 9.9 s; expected under 3 s. |
| `mirror-outage-exceeds-merge-delay` | 19 SCTs were issued after the monitoring prefix had been stale for 60 s; expected none. |
| `get-entries-readers-fall-behind` | The slowest reader got 1,203 entries/s while the log grew by 3,459/s. |
