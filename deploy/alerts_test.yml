# Each expectation lists every alert that fires at eval_time.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a shard is unavailable only if no node reads it
    interval: 1m
    input_series:
      - &up {series: 'up{job="tilelog"}', values: 1x200}
      - {series: 'tilelog_shard_available{instance="n1",shard="a"}', values: '0x10'}
      - {series: 'tilelog_shard_available{instance="n2",shard="a"}', values: '1x5 0x5'}
    promql_expr_test:
      - {expr: &firing 'group by (alertname) (ALERTS{alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogShardUnavailable"}', value: 1}]}

  - name: one fast clock does not make a shard stalled
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_checkpoint_age_seconds{instance="n1",shard="a"}', values: '900x10'}
      - {series: 'tilelog_shard_checkpoint_age_seconds{instance="n2",shard="a"}', values: '1x5 60+60x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogShardStalled"}', value: 1}]}

  - name: an idle synchronous shard is not stalled, even if each scrape precedes its next checkpoint
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_synchronous{instance="n1",shard="a"}', values: '1x10'}
      - {series: 'tilelog_shard_checkpoint_age_seconds{instance="n1",shard="a"}', values: '11.9x5 60+60x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogShardStalled"}', value: 1}]}

  - name: the bucket of a synchronous shard fails
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_awaits_mirror{instance="n1",shard="a"}', values: '0 1x5'}
      - {series: 'tilelog_shard_awaits_mirror{instance="n2",shard="a"}', values: '0x6'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="TilelogMirrorUnavailable"}', value: 1}]}

  - name: a suspended shard raises only its own alert
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_suspended{shard="a"}', values: '1x20'}
      - {series: 'tilelog_receipt_duration_seconds_count', values: '0x20'}
      - {series: 'tilelog_http_refusals_total{endpoint="add-chain",code="503",cause="shard_suspended"}', values: '0+5000x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 16m, exp_samples: [{labels: '{alertname="TilelogShardSuspended"}', value: 1}]}

  - name: receipts of a synchronous shard may take 750 ms
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_synchronous{shard="a"}', values: '1x41'}
      - {series: 'tilelog_receipt_duration_seconds_bucket{kind="precertificate",le="0.25"}', values: '0+50x41'}
      - {series: 'tilelog_receipt_duration_seconds_bucket{kind="precertificate",le="0.75"}', values: '0+100x20 2095+95x20'}
      - {series: 'tilelog_receipt_duration_seconds_bucket{kind="precertificate",le="1"}', values: '0+100x41'}
      - {series: 'tilelog_receipt_duration_seconds_bucket{kind="precertificate",le="+Inf"}', values: '0+100x41'}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="TilelogReceiptsSlow"}', value: 1}]}

  - name: invalid chains and one burst of refusals do not count
    interval: 30s
    input_series:
      - *up
      - {series: 'tilelog_receipt_duration_seconds_count', values: '0+1000x40'}
      - {series: 'tilelog_http_refusals_total{endpoint="add-chain",code="400"}', values: '0+5000x40'}
      - {series: 'tilelog_http_refusals_total{endpoint="add-pre-chain",code="503"}', values: '0 0 900x18 900+50x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 18m, exp_samples: [{labels: '{alertname="TilelogSubmissionsRefused"}', value: 1}]}

  - name: reads are refused before any has succeeded
    interval: 30s
    input_series:
      - *up
      - {series: 'tilelog_http_refusals_total{endpoint="checkpoint",code="503",cause="shard_not_created"}', values: '0+3x40'}
      - {series: 'tilelog_http_refusals_total{endpoint="health",code="503"}', values: '0+300x40'}
      - {series: 'tilelog_http_refusals_total{endpoint="checkpoint",code="503"}', values: '0x20 0+50x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 18m, exp_samples: [{labels: '{alertname="TilelogReadsRefused"}', value: 1}]}

  - name: lost redundancy stays pending across a change of sequencer
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_copies{instance="n1",shard="a",data="segments"}', values: '3x19 2x9 stale'}
      - {series: 'tilelog_shard_expected_copies{instance="n1",shard="a",data="segments"}', values: '3x29 stale'}
      - {series: 'tilelog_shard_copies{instance="n2",shard="a",data="segments"}', values: '_x30 2x9 1x5'}
      - {series: 'tilelog_shard_expected_copies{instance="n2",shard="a",data="segments"}', values: '_x30 3x15'}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - {expr: *firing, eval_time: 34m, exp_samples: []}
      - {expr: *firing, eval_time: 36m, exp_samples: [{labels: '{alertname="TilelogRedundancyLost"}', value: 1}]}
      - {expr: *firing, eval_time: 43m, exp_samples: [{labels: '{alertname="TilelogRedundancyLost"}', value: 1}, {labels: '{alertname="TilelogLastCopy"}', value: 1}]}

  - name: nodes stop answering
    interval: 1m
    input_series:
      - {series: 'up{job="tilelog",instance="n1"}', values: '1 0x20'}
      - {series: 'up{job="tilelog",instance="n2"}', values: '1x10 0x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogNodeDown"}', value: 1}]}
      - {expr: *firing, eval_time: 15m, exp_samples: [{labels: '{alertname="TilelogNodeDown"}', value: 1}, {labels: '{alertname="TilelogMetricsMissing"}', value: 1}]}

  - name: a long recovery
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_node_serving', values: '1x19 0x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 30m, exp_samples: []}
      - {expr: *firing, eval_time: 36m, exp_samples: [{labels: '{alertname="TilelogNodeNotReady"}', value: 1}]}

  - name: planned restarts are no restart loop, but four crashes are
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_node_boot_timestamp_seconds', values: '1+1x12'}
      - {series: 'tilelog_node_unplanned_boot_timestamp_seconds', values: '_x9 10+1x3'}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m, exp_samples: []}
      - {expr: *firing, eval_time: 12m, exp_samples: [{labels: '{alertname="TilelogNodeRestarting"}', value: 1}]}

  - name: an import is no outage
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_available{shard="a"}', values: '0x150'}
      - {series: 'tilelog_shard_not_created{shard="a"}', values: '1x150'}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: []}

  - name: a zone is critical for longer than a change of hosts takes
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_zone_critical{critical_zone="a"}', values: '1x70'}
    promql_expr_test:
      - {expr: *firing, eval_time: 50m, exp_samples: []}
      - {expr: *firing, eval_time: 65m, exp_samples: [{labels: '{alertname="TilelogZoneCritical"}', value: 1}]}

  - name: a shard that is never created
    interval: 5m
    input_series:
      - {series: 'up{job="tilelog"}', values: 1x300}
      - {series: 'tilelog_shard_not_created{shard="a"}', values: '1x300'}
    promql_expr_test:
      - {expr: *firing, eval_time: 23h, exp_samples: []}
      - {expr: *firing, eval_time: 25h, exp_samples: [{labels: '{alertname="TilelogShardNotCreated"}', value: 1}]}

  - name: a shard that ceases to exist is an outage
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_available{shard="a"}', values: '1x5 0x5'}
      - {series: 'tilelog_shard_not_created{shard="a"}', values: '0x5 1x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogShardUnavailable"}', value: 1}]}

  - name: a root is missing
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_receipt_duration_seconds_count', values: '0+6000x30 180000x30'}
      - {series: 'tilelog_http_refusals_total{endpoint="add-pre-chain",code="400",cause="unknown_root"}', values: '0+600x60'}
    promql_expr_test:
      - {expr: *firing, eval_time: 30m, exp_samples: []}
      - {expr: *firing, eval_time: 58m, exp_samples: [{labels: '{alertname="TilelogSubmissionsRejected"}', value: 1}]}

  - name: a verification does not end
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_node_serving', values: '1x160'}
      - {series: 'tilelog_node_ready', values: '0x160'}
    promql_expr_test:
      - {expr: *firing, eval_time: 11h, exp_samples: []}
      - {expr: *firing, eval_time: 13h, exp_samples: [{labels: '{alertname="TilelogVerificationSlow"}', value: 1}]}

  - name: clocks disagree
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_lacks_clock_agreement{shard="a"}', values: '0x5 1x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - {expr: *firing, eval_time: 9m, exp_samples: [{labels: '{alertname="TilelogClocksDisagree"}', value: 1}]}

  - name: a power cut follows an outage of the mirror
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_history_unverified{instance="n1",shard="a"}', values: '0 1 1'}
      - {series: 'tilelog_shard_history_unverified{instance="n2",shard="a"}', values: '0 0 0'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="TilelogHistoryUnverified"}', value: 1}]}

  - name: a machine is absent after a power cut
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_shard_awaited_member{shard="a",member="n3"}', values: '_ 1'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - {expr: *firing, eval_time: 1m, exp_samples: [{labels: '{alertname="TilelogRecoveryNeeded"}', value: 1}]}
    alert_rule_test:
      - eval_time: 1m
        alertname: TilelogRecoveryNeeded
        exp_alerts:
          - exp_labels: {severity: critical, member: n3}
            exp_annotations:
              summary: "Writes have stopped after a cold start without node n3. Start it, or else run `tilelog recover`."
              runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogrecoveryneeded

  - name: handovers are no failovers
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_takeovers_total{instance="n1",shard="a",cause="handover"}', values: '0+1x60'}
      - {series: 'tilelog_takeovers_total{instance="n1",shard="a",cause="missing heartbeats"}', values: '0x30 1x10 2x20'}
      - {series: 'tilelog_takeovers_total{instance="n2",shard="a",cause="missing heartbeats"}', values: '0x30 1x10 2x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 40m, exp_samples: []}
      - {expr: *firing, eval_time: 45m, exp_samples: [{labels: '{alertname="TilelogFrequentFailovers"}', value: 1}]}

  - name: slow receipts
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_receipt_duration_seconds_bucket{kind="precertificate",le="0.25"}', values: '0+100x20 2095+95x20'}
      - {series: 'tilelog_receipt_duration_seconds_bucket{kind="precertificate",le="1"}', values: '0+100x41'}
      - {series: 'tilelog_receipt_duration_seconds_bucket{kind="precertificate",le="+Inf"}', values: '0+100x41'}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="TilelogReceiptsSlow"}', value: 1}]}

  - name: a slow disk
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_wal_sync_duration_seconds_bucket{le="0.064"}', values: '0+100x20 2050+50x20'}
      - {series: 'tilelog_wal_sync_duration_seconds_bucket{le="0.512"}', values: '0+100x41'}
      - {series: 'tilelog_wal_sync_duration_seconds_bucket{le="+Inf"}', values: '0+100x41'}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="TilelogDiskSlow"}', value: 1}]}

  - name: a disk with 35 days left
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_disk_free_bytes', values: '1008e9-1e8x100'}
    promql_expr_test:
      - {expr: *firing, eval_time: 8h, exp_samples: []}

  - name: a disk with 25 days left
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_disk_free_bytes', values: '720e9-1e8x100'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5h, exp_samples: []}
      - {expr: *firing, eval_time: 8h, exp_samples: [{labels: '{alertname="TilelogDiskFullWithin30Days"}', value: 1}]}

  - name: a repair or an import fills the disk, and then stops
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_disk_free_bytes{instance="n1"}', values: '2000e9-5e9x96 1515e9-1e7x100'}
      - {series: 'tilelog_segments_held{instance="n1"}', values: '0+50x96 4850x100'}
      - {series: 'tilelog_shard_tree_size{instance="n2",shard="a"}', values: '5e8+6500x197'}
    promql_expr_test:
      - {expr: *firing, eval_time: 8h, exp_samples: []}
      - {expr: *firing, eval_time: 14h, exp_samples: []}

  - name: submissions fill the disk with segments
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_disk_free_bytes{instance="n1"}', values: '2000e9-5e9x100'}
      - {series: 'tilelog_segments_held{instance="n1"}', values: '0+50x100'}
      - {series: 'tilelog_shard_tree_size{instance="n2",shard="a"}', values: '5e8+3276700x100'}
    promql_expr_test:
      - {expr: *firing, eval_time: 8h, exp_samples: [{labels: '{alertname="TilelogDiskFullWithin30Days"}', value: 1}]}

  - name: a nearly full disk
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_disk_free_bytes', values: '11e9x9 9e9x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 16m, exp_samples: [{labels: '{alertname="TilelogDiskAlmostFull"}', value: 1}]}

  - name: damage found at start, and later
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_node_boot_timestamp_seconds', values: '0x200'}
      - {series: 'tilelog_segments_damaged_total', values: '1x70 2x130'}
      - {series: 'tilelog_dedup_discarded_stores_total', values: '0x150 1x50'}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: [{labels: '{alertname="TilelogDataDamaged"}', value: 1}]}
      - {expr: *firing, eval_time: 65m, exp_samples: []}
      - {expr: *firing, eval_time: 75m, exp_samples: [{labels: '{alertname="TilelogDataDamaged"}', value: 1}]}
      - {expr: *firing, eval_time: 140m, exp_samples: []}
      - {expr: *firing, eval_time: 155m, exp_samples: [{labels: '{alertname="TilelogDataDamaged"}', value: 1}]}

  - name: damage to a write-ahead log
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_node_boot_timestamp_seconds', values: '0x200'}
      - {series: 'tilelog_wal_damaged_total', values: '1x70 2x130'}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: [{labels: '{alertname="TilelogDataDamaged"}', value: 1}]}
      - {expr: *firing, eval_time: 65m, exp_samples: []}
      - {expr: *firing, eval_time: 75m, exp_samples: [{labels: '{alertname="TilelogDataDamaged"}', value: 1}]}

  - name: the bucket loses a tile that has no local copy
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_archive_damaged_tiles{instance="n1",shard="a"}', values: '0x5 1x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogBucketDamaged"}', value: 1}]}

  - name: the bucket fails once, and later for good
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_archive_failed_reads_total{instance="n1"}', values: '0 1x10 2+60x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="TilelogBucketUnreadable"}', value: 1}]}

  - name: a fork in the mirror
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_evidence_conflict{shard="a",source="mirror"}', values: '_x5 1x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="TilelogEvidenceConflict"}', value: 1}]}

  - name: a lagging mirror
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_evidence_lag_seconds{shard="a",source="generation record"}', values: '1.5x5 3x5'}
      - {series: 'tilelog_evidence_lag_seconds{shard="a",source="mirror"}', values: '3x11'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogEvidenceLagging"}', value: 1}]}

  - name: a clock falls 3 s behind
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_clock_timestamp_seconds', values: '0.2+60x9 597+60x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 16m, exp_samples: [{labels: '{alertname="TilelogClockSkew"}', value: 1}]}

  - name: a cluster certificate expires after 30 days and 10 minutes
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_node_certificate_expiry_timestamp_seconds', values: '2592600x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="TilelogNodeCertificateExpiring"}', value: 1}]}

  - name: a public certificate expires after 10 days and 10 minutes
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_public_certificate_expiry_timestamp_seconds', values: '864600x30'}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - {expr: *firing, eval_time: 27m, exp_samples: [{labels: '{alertname="TilelogPublicCertificateExpiring"}', value: 1}]}

  - name: a public certificate of 4 hours enters its last quarter
    interval: 1m
    input_series:
      - {series: 'tilelog_public_certificate_start_timestamp_seconds', values: '0x200'}
      - {series: 'tilelog_public_certificate_expiry_timestamp_seconds', values: '14400x200'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TilelogPublicCertificateExpiring"})', eval_time: 179m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TilelogPublicCertificateExpiring", alertstate="firing"})', eval_time: 197m, exp_samples: [{labels: '{}', value: 1}]}

  - name: the only shard beyond three years is frozen
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_shard_not_after_limit_timestamp_seconds{shard="a"}', values: '86400000x40'}
      - {series: 'tilelog_shard_not_after_limit_timestamp_seconds{shard="b"}', values: '101952000x40'}
      - {series: 'tilelog_shard_frozen{shard="a"}', values: '0x40'}
      - {series: 'tilelog_shard_frozen{shard="b"}', values: '0x20 1x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 90m, exp_samples: []}
      - {expr: *firing, eval_time: 3h, exp_samples: [{labels: '{alertname="TilelogFutureShardMissing"}', value: 1}]}

  - name: a node does not load its file
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_config_reload_failing', values: '0x9 1x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 60m, exp_samples: []}
      - {expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="TilelogConfigReloadFailing"}', value: 1}]}

  - name: a roots update fails
    interval: 5m
    input_series:
      - *up
      - {series: 'tilelog_roots_update_failing{step="files"}', values: '0x9 1x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 45m, exp_samples: []}
      - {expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="TilelogRootsUpdateFailing"}', value: 1}]}

  - name: the outside monitor sees an outage, and then a fork
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_monitor_up', values: '0x10'}
      - {series: 'tilelog_monitor_inconsistent', values: '0x5 1x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="TilelogOutsideCheckFailing"}', value: 1}, {labels: '{alertname="TilelogLogInconsistent"}', value: 1}]}

  - name: the monitor starts while the log is unreachable
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_monitor_metadata_up', values: '0x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="TilelogOutsideCheckFailing"}', value: 1}]}

  - name: a node lacks a shard for longer than a rolling restart
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_build_info{instance="n1"}', values: '1x40'}
      - {series: 'tilelog_build_info{instance="n2"}', values: '1x40'}
      - {series: 'tilelog_shard_available{instance="n1",shard="a"}', values: '1x40'}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: []}
      - {expr: *firing, eval_time: 35m, exp_samples: [{labels: '{alertname="TilelogNodeLacksShard"}', value: 1}]}

  - name: health checks are missing only once another node gets them
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_health_check_age_seconds{instance="n1",checked="false"}', values: '0+60x30'}
      - {series: 'tilelog_health_check_age_seconds{instance="n2",checked="true"}', values: '_x15 0x15'}
    promql_expr_test:
      - {expr: *firing, eval_time: 14m, exp_samples: []}
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="TilelogHealthChecksMissing"}', value: 1}]}

  - name: a lock port is filtered
    interval: 1m
    input_series:
      - *up
      - {series: 'tilelog_lock_port_unreachable{member="n2"}', values: '1x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="TilelogLockPortUnreachable"}', value: 1}]}
