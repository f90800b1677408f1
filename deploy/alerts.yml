# Prometheus alert rules for one cluster. Test: promtool test rules alerts_test.yml
# runbook_url names the manual as the Debian package installs it.
groups:
  # This outage lasts until an operator acts, so its alert has no delay.
  - name: tilelog-recovery
    interval: 5s
    rules:
      - alert: TilelogRecoveryNeeded
        expr: count by (member) (max by (shard, member) (tilelog_shard_awaited_member))
        labels: {severity: critical}
        annotations:
          summary: "Writes have stopped after a cold start without node {{ $labels.member }}. Start it, or else run `tilelog recover`."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogrecoveryneeded

      - alert: TilelogHistoryUnverified
        expr: count(max by (shard) (tilelog_shard_history_unverified) == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Writes have stopped, because the mirror cannot rule out a restore or a copy of the cluster. If there was none, run `tilelog recover`."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tileloghistoryunverified

      - alert: TilelogMirrorUnavailable
        expr: count(max by (shard) (tilelog_shard_awaits_mirror) == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Writes have stopped, because the mirror's bucket fails. Repair it or its credentials."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogmirrorunavailable

  - name: tilelog
    rules:
      - alert: TilelogShardUnavailable
        # A shard that was available and is no longer created has lost its data.
        expr: |
          max by (shard) (tilelog_shard_available) == 0
            unless on (shard) (tilelog_shard_not_created == 1 unless on (shard) max_over_time(tilelog_shard_available[1d]) == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node can read the checkpoint of shard {{ $labels.shard }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogshardunavailable

      - alert: TilelogShardStalled
        # An idle synchronous shard signs every 12 s.
        expr: |
          min by (shard) (tilelog_shard_checkpoint_age_seconds) > 10
            unless on (shard) (tilelog_shard_checkpoint_age_seconds <= 21 and tilelog_shard_synchronous == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has stopped committing."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogshardstalled

      - alert: TilelogSubmissionsRefused
        expr: |
          sum(rate(tilelog_http_refusals_total{endpoint=~"add-chain|add-pre-chain", code="503", cause!="shard_suspended"}[2m]))
            > 0.01 * sum(rate(tilelog_receipt_duration_seconds_count[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "More than 1 submission is refused per 100 receipts."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogsubmissionsrefused

      - alert: TilelogReadsRefused
        expr: |
          sum(rate(tilelog_http_refusals_total{endpoint!~"add-chain|add-pre-chain|health|other", code="503", cause!="shard_not_created"}[2m]))
            > 0.01 * (sum(rate(tilelog_read_responses_total[2m])) or vector(0))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "More than 1 read is refused per 100 responses."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogreadsrefused

      - alert: TilelogEvidenceConflict
        expr: max by (shard, source) (tilelog_evidence_conflict) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.source }} holds a tree that shard {{ $labels.shard }} does not extend."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogevidenceconflict

      - alert: TilelogLastCopy
        expr: min by (shard, data) (tilelog_shard_copies < 2 < tilelog_shard_expected_copies)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} live copies of its {{ $labels.data }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tileloglastcopy

      - alert: TilelogBucketDamaged
        expr: max by (shard) (tilelog_archive_damaged_tiles) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Old data tiles of shard {{ $labels.shard }} are missing or damaged in the bucket."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogbucketdamaged

      - alert: TilelogBucketUnreadable
        expr: rate(tilelog_archive_failed_reads_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read old data tiles from the bucket."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogbucketunreadable

      - alert: TilelogDiskAlmostFull
        expr: tilelog_disk_free_bytes < 10e9
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 10 GB of free disk space."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogdiskalmostfull

      - alert: TilelogLogInconsistent
        expr: tilelog_monitor_inconsistent == 1
        labels: {severity: critical}
        annotations:
          summary: "tilelog monitor has seen two conflicting checkpoints."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogloginconsistent

      - alert: TilelogOutsideCheckFailing
        expr: tilelog_monitor_up == 0 or label_replace(tilelog_monitor_metadata_up == 0, "check", "metadata", "", "")
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.check }} check of {{ or $labels.url $labels.instance }} fails."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogoutsidecheckfailing

      - alert: TilelogMetricsMissing
        expr: absent(up{job="tilelog"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus reaches no node."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogmetricsmissing

      - alert: TilelogRedundancyLost
        expr: min by (shard, data) (tilelog_shard_copies < tilelog_shard_expected_copies)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} live copies of its {{ $labels.data }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogredundancylost

      - alert: TilelogZoneCritical
        expr: max by (critical_zone) (tilelog_zone_critical) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The loss of zone {{ $labels.critical_zone }} would stop the log."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogzonecritical

      - alert: TilelogShardNotCreated
        expr: max by (shard) (tilelog_shard_not_created) == 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} awaits `tilelog shard create` or `tilelog import cutover`."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogshardnotcreated

      - alert: TilelogShardSuspended
        expr: max by (shard) (tilelog_shard_suspended) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses new entries until `tilelog shard resume`."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogshardsuspended

      - alert: TilelogSubmissionsRejected
        expr: |
          sum by (cause) (rate(tilelog_http_refusals_total{endpoint=~"add-chain|add-pre-chain", code=~"4..", cause!="shard_frozen"}[5m]))
            > scalar(clamp_min(sum(rate(tilelog_receipt_duration_seconds_count[5m])), 1))
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "More submissions are rejected with {{ $labels.cause }} than get a receipt."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogsubmissionsrejected

      - alert: TilelogNodeDown
        expr: up{job="tilelog"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelognodedown

      - alert: TilelogNodeNotReady
        expr: tilelog_node_serving == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still recovering."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelognodenotready

      - alert: TilelogNodeLacksShard
        expr: count by (shard) (tilelog_shard_available) < scalar(count(tilelog_build_info))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some nodes answer 404 for shard {{ $labels.shard }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelognodelacksshard

      - alert: TilelogHealthChecksMissing
        expr: tilelog_health_check_age_seconds > 60 and on () tilelog_health_check_age_seconds{checked="true"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No load balancer checks the health of {{ $labels.instance }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tileloghealthchecksmissing

      - alert: TilelogLockPortUnreachable
        expr: max by (member) (tilelog_lock_port_unreachable)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Other nodes cannot connect to the lock port of node {{ $labels.member }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tileloglockportunreachable

      - alert: TilelogVerificationSlow
        expr: tilelog_node_serving > tilelog_node_ready
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not finished verifying its disk."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogverificationslow

      - alert: TilelogNodeRestarting
        expr: changes(tilelog_node_unplanned_boot_timestamp_seconds[30m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} crashes repeatedly."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelognoderestarting

      - alert: TilelogFrequentFailovers
        expr: sum by (shard) (increase(tilelog_takeovers_total{cause="missing heartbeats"}[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} loses its sequencer repeatedly."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogfrequentfailovers

      - alert: TilelogReceiptsSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(tilelog_receipt_duration_seconds_bucket{kind="precertificate"}[5m])))
            > 0.25 + 0.5 * scalar(max(tilelog_shard_synchronous) or vector(0))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of precertificates exceeds 250 ms, or 750 ms if commits wait for the mirror."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogreceiptsslow

      - alert: TilelogDiskSlow
        expr: histogram_quantile(0.9, rate(tilelog_wal_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p90 fsync latency of {{ $labels.instance }} exceeds 100 ms."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogdiskslow

      - alert: TilelogDiskFullWithin30Days
        # An import or a repair is no trend: it gives a node far more segments than the trees have grown by.
        expr: |
          predict_linear(tilelog_disk_free_bytes[1d], 30 * 86400) < 0
            unless on (instance) max_over_time(tilelog_segments_held[1d]) - min_over_time(tilelog_segments_held[1d])
              > 2 * scalar(sum(max by (shard) (max_over_time(tilelog_shard_tree_size[1d]) - min_over_time(tilelog_shard_tree_size[1d])) / 65536 + 1))
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 30 days."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogdiskfullwithin30days

      - alert: TilelogDataDamaged
        # Damage found at start precedes the first scrape, so it is no increase.
        expr: |
          increase(tilelog_segments_damaged_total[1h]) > 0
            or increase(tilelog_dedup_discarded_stores_total[1h]) > 0
            or increase(tilelog_wal_damaged_total[1h]) > 0
            or (tilelog_wal_damaged_total > 0 and time() - tilelog_node_boot_timestamp_seconds < 3600)
            or (tilelog_segments_damaged_total + tilelog_dedup_discarded_stores_total > 0 and time() - tilelog_node_boot_timestamp_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data on its disk."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogdatadamaged

      - alert: TilelogEvidenceLagging
        expr: max by (shard, source) (tilelog_evidence_lag_seconds{source!="mirror"} > 2 or tilelog_evidence_lag_seconds > 5)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.source }} lags behind shard {{ $labels.shard }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogevidencelagging

      - alert: TilelogClockSkew
        expr: abs(tilelog_clock_timestamp_seconds - timestamp(tilelog_clock_timestamp_seconds)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from that of Prometheus by over 1 s."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogclockskew

      - alert: TilelogClocksDisagree
        expr: max by (shard) (tilelog_shard_lacks_clock_agreement) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Too few clocks agree in the write set of shard {{ $labels.shard }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogclocksdisagree

      - alert: TilelogNodeCertificateExpiring
        expr: tilelog_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The cluster certificate of {{ $labels.instance }} expires within 30 days."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelognodecertificateexpiring

      - alert: TilelogPublicCertificateExpiring
        # A short-lived certificate must also be in the last quarter of its validity.
        expr: >-
          tilelog_public_certificate_expiry_timestamp_seconds - time() < 10 * 86400
          unless tilelog_public_certificate_expiry_timestamp_seconds - time()
          > (tilelog_public_certificate_expiry_timestamp_seconds - tilelog_public_certificate_start_timestamp_seconds) / 4
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The public certificate of {{ $labels.instance }} is missing or expires within 10 days."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogpubliccertificateexpiring

      - alert: TilelogFutureShardMissing
        expr: max(tilelog_shard_not_after_limit_timestamp_seconds * (1 - tilelog_shard_frozen)) - time() < 3 * 365 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No active shard accepts certificates that expire in three years."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogfutureshardmissing

      - alert: TilelogConfigReloadFailing
        expr: tilelog_config_reload_failing == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not loaded its current file."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogconfigreloadfailing

      - alert: TilelogRootsUpdateFailing
        expr: tilelog_roots_update_failing == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot update its roots at step {{ $labels.step }}."
          runbook_url: file:///usr/share/doc/tilelog/docs/alerts.md#tilelogrootsupdatefailing
