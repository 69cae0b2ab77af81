groups:
  - name: morrow
    rules:
      - alert: MorrowDown
        expr: up{job="morrow"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The validator does not answer. Its last log line names the cause.
      - alert: MorrowUnhealthy
        expr: morrow_healthy == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The consensus thread or the disk hangs. /healthz says which.
      - alert: MorrowNotReady
        expr: morrow_ready == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The validator cannot serve clients. /readyz says why, and the status page lists any missing votes.
      - alert: MorrowNotVoting
        expr: morrow_voting == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The validator casts no votes. Its status page says what it is waiting for.
      - alert: MorrowTwin
        expr: morrow_twin == 1
        labels: {severity: critical}
        annotations:
          summary: Another process votes with this validator's key. Stop one of them, and this clears a minute later.
      - alert: MorrowPeerTwin
        expr: morrow_peer_twins > 0
        labels: {severity: warning}
        annotations:
          summary: Two processes use the key of a peer. The status page names it.
      - alert: MorrowLinkRelayed
        expr: morrow_relayed_peers > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The link to a peer runs through another validator. /status.json names both. A hostile peer can claim this falsely.
      - alert: MorrowQuorumAtRisk
        expr: morrow_validators_in_service - morrow_quorum < (morrow_validators - morrow_quorum) / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over half of the tolerated number of validators is out of service. The status page names them.
      - alert: MorrowUnsafeToStop
        expr: morrow_safe_to_stop == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Do not take any validator down. /safez says why.
      # Each offense of each validator is an alert of its own, which resolves after a day.
      - alert: MorrowOffender
        expr: morrow_offender unless last_over_time(morrow_offender[1d] offset 1d)
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.validator }} committed the offense {{ $labels.offense }}. Export the evidence.
      - alert: MorrowSlowReceipts
        expr: histogram_quantile(0.99, rate(morrow_receipt_seconds_bucket[5m])) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of receipts take more than 2 s.
      - alert: MorrowClientsRefused
        expr: sum without (result) (rate(morrow_results_total{result="busy"}[5m])) > 0.05 * sum without (result) (rate(morrow_results_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of requests are answered with busy.
      - alert: MorrowGuardedViews
        expr: increase(morrow_guarded_views_total[10m]) > 0.1 * delta(morrow_view[10m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of views follow four failed ones. Leaders are hostile, or delays exceed delay_bound_ms.
      - alert: MorrowSlowVoteLog
        expr: histogram_quantile(0.99, rate(morrow_sync_seconds_bucket{log="vote"}[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of vote log syncs take more than 25 ms, which delays votes.
      - alert: MorrowDiskStalled
        expr: max_over_time(morrow_disk_stalled[5m]) == 1
        labels: {severity: critical}
        annotations:
          summary: The disk has stopped completing writes or reads. Check it, and replace it if this recurs.
      - alert: MorrowDiskFilling
        expr: predict_linear(morrow_disk_free_bytes[1h], 3 * 86400) < 0 or morrow_disk_free_bytes < 0.1 * morrow_disk_total_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The disk is over 90% full, or will be full within three days. Add space or set retention_hours.
      - alert: MorrowDiskNearlyFull
        expr: morrow_disk_free_bytes < 0.02 * morrow_disk_total_bytes + (morrow_disk_stop_bytes or 0 * morrow_disk_total_bytes)
        labels: {severity: critical}
        annotations:
          summary: The validator stops before another 2% of the disk is used. Add space or set retention_hours.
      - alert: MorrowDamagedBlocks
        expr: increase(morrow_damaged_reads_total[1h]) > 0 or (morrow_damaged_reads_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: Stored blocks were damaged and are fetched again. Check the disk.
      - alert: MorrowArchiveFailing
        expr: morrow_archive_failing > 0 or morrow_archive_damaged_blocks > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The object store is unavailable, or has damage that no peer has repaired. See the log.
      - alert: MorrowHistoryIncomplete
        expr: morrow_missing_blocks > 0 and delta(morrow_missing_blocks[15m]) >= 0 unless morrow_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Blocks are missing, and their number is not falling.
      - alert: MorrowBlocksUnavailable
        expr: morrow_unavailable_blocks > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No reachable peer provides some missing blocks. Start the validators that are down, and wipe none.
      - alert: MorrowHistoryPrunedByPeers
        expr: morrow_peer_pruned_blocks > 0 unless max_over_time(morrow_peer_pruned_blocks[1d] offset 1d) > 0
        labels: {severity: warning}
        annotations:
          summary: Every peer has pruned blocks that this validator was to retain. Only archives hold them.
      - alert: MorrowReadsFailing
        expr: increase(morrow_failed_reads_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Reads of stored blocks fail. The log names the error.
      - alert: MorrowProcessPaused
        expr: increase(morrow_pauses_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The validator did not run for 2 s or more. Check its CPU limit, swap and hypervisor.
      - alert: MorrowLogLinesDropped
        expr: increase(morrow_dropped_log_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Log lines are lost, because the reader of standard error is blocked or slow.
      - alert: MorrowTooSlow
        expr: morrow_too_slow == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Final blocks are slow to become durable. Check the CPU, the disk and the link. If other members see it too, lower the data budget.
      - alert: MorrowClockSkewed
        expr: morrow_clock_skewed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This machine's clock disagrees with a quorum's by morrow_clock_offset_seconds. Check its time source.
      - alert: MorrowClockStepUnconfirmed
        expr: morrow_block_time_lag_seconds > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A quorum's clocks stepped ahead of block time. If they are wrong, correct them. If they are right, run morrow confirm-time.
      - alert: MorrowBlockTimeAhead
        expr: morrow_block_time_lag_seconds < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The validators' clocks are behind block time, so new transfers may be refused or expire. Check the time sources.
      - alert: MorrowCertificateExpiring
        expr: morrow_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} certificate {{ $labels.path }} expires within 14 days, or has expired. Renew it and reload.
      - alert: MorrowConfigReloadFailed
        expr: morrow_config_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: The latest reload was refused, and the next start would fail. The log names the cause.
      - alert: MorrowArithmeticFault
        expr: increase(morrow_arithmetic_faults_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Valid shares combined to an invalid certificate, which was discarded. Check the machine's CPU and memory.
      - alert: MorrowChangeOverdue
        expr: time() > morrow_change_activation_timestamp_seconds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: An approved change is past its activation time. The status page names the members that are not prepared.
      - alert: MorrowRetiredShare
        expr: morrow_retired_keys == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A secret of an earlier sharing is not erased. The log names the file and the remedy. Delete nothing while the member lacks its share.
      - alert: MorrowMemberNotInEpoch
        expr: morrow_unconfirmed_members > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A member may have missed the latest change. The status page names it. It should start with --min-epoch.
