# `promtool test rules alerts.test.yml`. In each case, instance a is faulty and instance b is not.
rule_files: [alerts.yml]
tests:
  - name: MorrowDown
    interval: 1m
    input_series:
      - {series: 'up{instance="a",job="morrow"}', values: '0x40'}
      - {series: 'up{instance="b",job="morrow"}', values: '1x4 0 1x20'}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, instance, validator) (ALERTS{alertstate="firing"})', eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MorrowDown",instance="a"}', value: 1}
  - name: MorrowUnhealthy
    interval: 1m
    input_series:
      - {series: 'morrow_healthy{instance="a"}', values: '0x40'}
      - {series: 'morrow_healthy{instance="b"}', values: '1x4 0 1x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MorrowUnhealthy",instance="a"}', value: 1}
  - name: MorrowNotReady
    interval: 1m
    input_series:
      - {series: 'morrow_ready{instance="a"}', values: '0x40'}
      - {series: 'morrow_ready{instance="b"}', values: '1x4 0 1x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MorrowNotReady",instance="a"}', value: 1}
  - name: MorrowLinkRelayed
    interval: 1m
    input_series:
      - {series: 'morrow_relayed_peers{instance="a"}', values: '1x40'}
      - {series: 'morrow_relayed_peers{instance="b"}', values: '0x4 1 0x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MorrowLinkRelayed",instance="a"}', value: 1}
  - name: MorrowNotVoting
    interval: 1m
    input_series:
      - {series: 'morrow_voting{instance="a"}', values: '0x40'}
      - {series: 'morrow_voting{instance="b"}', values: '1x4 0 1x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MorrowNotVoting",instance="a"}', value: 1}
  - name: MorrowTwin
    interval: 1m
    input_series:
      - {series: 'morrow_twin{instance="a"}', values: '1x40'}
      - {series: 'morrow_twin{instance="b"}', values: '0x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MorrowTwin",instance="a"}', value: 1}
  - name: MorrowPeerTwin
    interval: 1m
    input_series:
      - {series: 'morrow_peer_twins{instance="a"}', values: '1x40'}
      - {series: 'morrow_peer_twins{instance="b"}', values: '0x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MorrowPeerTwin",instance="a"}', value: 1}
  - name: MorrowQuorumAtRisk
    interval: 1m
    input_series:
      - {series: 'morrow_validators_in_service{instance="a"}', values: '125x40'}
      - {series: 'morrow_validators_in_service{instance="b"}', values: '126x40'}
      - {series: 'morrow_quorum{instance="a"}', values: '101x40'}
      - {series: 'morrow_quorum{instance="b"}', values: '101x40'}
      - {series: 'morrow_validators{instance="a"}', values: '150x40'}
      - {series: 'morrow_validators{instance="b"}', values: '150x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MorrowQuorumAtRisk",instance="a"}', value: 1}
  - name: MorrowUnsafeToStop
    interval: 1m
    input_series:
      - {series: 'morrow_safe_to_stop{instance="a"}', values: '0x40'}
      - {series: 'morrow_safe_to_stop{instance="b"}', values: '1x19 0 1x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MorrowUnsafeToStop",instance="a"}', value: 1}
  - name: MorrowOffender
    interval: 1m
    input_series:
      - {series: 'morrow_offender{instance="a",validator="3",offense="invalid-share"}', values: '1x1480 _x10 1x110'}
      - {series: 'morrow_offender{instance="a",validator="5",offense="invalid-share"}', values: '_x120 1x1480'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MorrowOffender",instance="a",validator="3"}', value: 1}
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="MorrowOffender",instance="a",validator="3"}', value: 1}
          - {labels: '{alertname="MorrowOffender",instance="a",validator="5"}', value: 1}
      - expr: *firing
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="MorrowOffender",instance="a",validator="5"}', value: 1}
      - {expr: *firing, eval_time: 26h30m, exp_samples: []}
  - name: MorrowSlowReceipts
    interval: 1m
    input_series:
      - {series: 'morrow_receipt_seconds_bucket{instance="a",le="2"}', values: '0+95x40'}
      - {series: 'morrow_receipt_seconds_bucket{instance="b",le="2"}', values: '0+100x40'}
      - {series: 'morrow_receipt_seconds_bucket{instance="a",le="3"}', values: '0+100x40'}
      - {series: 'morrow_receipt_seconds_bucket{instance="b",le="3"}', values: '0+100x40'}
      - {series: 'morrow_receipt_seconds_bucket{instance="a",le="+Inf"}', values: '0+100x40'}
      - {series: 'morrow_receipt_seconds_bucket{instance="b",le="+Inf"}', values: '0+100x40'}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: []}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MorrowSlowReceipts",instance="a"}', value: 1}
  - name: MorrowClientsRefused
    interval: 1m
    input_series:
      - {series: 'morrow_results_total{instance="a",result="busy"}', values: '0+10x40'}
      - {series: 'morrow_results_total{instance="b",result="busy"}', values: '0+1x40'}
      - {series: 'morrow_results_total{instance="a",result="ordered"}', values: '0+100x40'}
      - {series: 'morrow_results_total{instance="b",result="ordered"}', values: '0+100x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MorrowClientsRefused",instance="a"}', value: 1}
  - name: MorrowGuardedViews
    interval: 1m
    input_series:
      - {series: 'morrow_guarded_views_total{instance="a"}', values: '0+7x40'}
      - {series: 'morrow_guarded_views_total{instance="b"}', values: '0+5x40'}
      - {series: 'morrow_view{instance="a"}', values: '0+60x40'}
      - {series: 'morrow_view{instance="b"}', values: '0+60x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MorrowGuardedViews",instance="a"}', value: 1}
  - name: MorrowSlowVoteLog
    interval: 1m
    input_series:
      - {series: 'morrow_sync_seconds_bucket{instance="a",log="vote",le="0.025"}', values: '0+95x40'}
      - {series: 'morrow_sync_seconds_bucket{instance="b",log="vote",le="0.025"}', values: '0+100x40'}
      - {series: 'morrow_sync_seconds_bucket{instance="a",log="vote",le="0.05"}', values: '0+100x40'}
      - {series: 'morrow_sync_seconds_bucket{instance="b",log="vote",le="0.05"}', values: '0+100x40'}
      - {series: 'morrow_sync_seconds_bucket{instance="a",log="vote",le="+Inf"}', values: '0+100x40'}
      - {series: 'morrow_sync_seconds_bucket{instance="b",log="vote",le="+Inf"}', values: '0+100x40'}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: []}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MorrowSlowVoteLog",instance="a"}', value: 1}
  - name: MorrowDiskStalled
    interval: 1m
    input_series:
      - {series: 'morrow_disk_stalled{instance="a"}', values: '0 1 0x20'}
      - {series: 'morrow_disk_stalled{instance="b"}', values: '0x22'}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MorrowDiskStalled",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 10m, exp_samples: []}
  - name: MorrowDiskFilling
    interval: 1m
    input_series:
      - {series: 'morrow_disk_free_bytes{instance="a"}', values: '500000-200x40'}
      - {series: 'morrow_disk_free_bytes{instance="b"}', values: '500000-20x40'}
      - {series: 'morrow_disk_total_bytes{instance="a"}', values: '1000000x40'}
      - {series: 'morrow_disk_total_bytes{instance="b"}', values: '1000000x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MorrowDiskFilling",instance="a"}', value: 1}
  - name: MorrowDiskFilling
    interval: 1m
    input_series:
      - {series: 'morrow_disk_free_bytes{instance="a"}', values: '99x40'}
      - {series: 'morrow_disk_free_bytes{instance="b"}', values: '101x40'}
      - {series: 'morrow_disk_total_bytes{instance="a"}', values: '1000x40'}
      - {series: 'morrow_disk_total_bytes{instance="b"}', values: '1000x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MorrowDiskFilling",instance="a"}', value: 1}
  - name: MorrowDiskNearlyFull
    interval: 1m
    input_series:
      - {series: 'morrow_disk_free_bytes{instance="a"}', values: '19x5'}
      - {series: 'morrow_disk_free_bytes{instance="b"}', values: '21x5'}
      - {series: 'morrow_disk_total_bytes{instance="a"}', values: '1000x5'}
      - {series: 'morrow_disk_total_bytes{instance="b"}', values: '1000x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MorrowDiskNearlyFull",instance="a"}', value: 1}
  - name: MorrowDiskNearlyFull before the stop on a small volume
    interval: 1m
    input_series:
      - {series: 'morrow_disk_free_bytes{instance="a"}', values: '41 39'}
      - {series: 'morrow_disk_stop_bytes{instance="a"}', values: '20x1'}
      - {series: 'morrow_disk_total_bytes{instance="a"}', values: '1000x1'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MorrowDiskNearlyFull",instance="a"}', value: 1}
  - name: MorrowDamagedBlocks after a start that found damage
    interval: 1m
    input_series:
      - {series: 'morrow_damaged_reads_total{instance="a"}', values: '1x90'}
      - {series: 'process_start_time_seconds{instance="a"}', values: '0x90'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MorrowDamagedBlocks",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 70m, exp_samples: []}
  - name: MorrowDamagedBlocks
    interval: 1m
    input_series:
      - {series: 'morrow_damaged_reads_total{instance="a"}', values: '0x4 1x90'}
      - {series: 'morrow_damaged_reads_total{instance="b"}', values: '3x95'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MorrowDamagedBlocks",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 70m, exp_samples: []}
  - name: MorrowArchiveFailing
    interval: 1m
    input_series:
      - {series: 'morrow_archive_failing{instance="a"}', values: '1x30'}
      - {series: 'morrow_archive_failing{instance="b"}', values: '1x10 0x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MorrowArchiveFailing",instance="a"}', value: 1}
  - name: MorrowHistoryIncomplete
    interval: 1m
    input_series:
      - {series: 'morrow_missing_blocks{instance="a"}', values: '7x40'}
      - {series: 'morrow_missing_blocks{instance="b"}', values: '100-1x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MorrowHistoryIncomplete",instance="a"}', value: 1}
  - name: MorrowBlocksUnavailable
    interval: 1m
    input_series:
      - {series: 'morrow_unavailable_blocks{instance="a"}', values: '7x40'}
      - {series: 'morrow_unavailable_blocks{instance="b"}', values: '0x9 7 0x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: []}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MorrowBlocksUnavailable",instance="a"}', value: 1}
  - name: MorrowHistoryPrunedByPeers
    interval: 1m
    input_series:
      - {series: 'morrow_peer_pruned_blocks{instance="a"}', values: '7x1500'}
      - {series: 'morrow_peer_pruned_blocks{instance="b"}', values: '0x1500'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MorrowHistoryPrunedByPeers",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 25h, exp_samples: []}
  - name: MorrowReadsFailing
    interval: 1m
    input_series:
      - {series: 'morrow_failed_reads_total{instance="a"}', values: '0x4 1x90'}
      - {series: 'morrow_failed_reads_total{instance="b"}', values: '3x95'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MorrowReadsFailing",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  - name: MorrowProcessPaused
    interval: 1m
    input_series:
      - {series: 'morrow_pauses_total{instance="a"}', values: '0x4 1x90'}
      - {series: 'morrow_pauses_total{instance="b"}', values: '3x95'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MorrowProcessPaused",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  - name: MorrowLogLinesDropped
    interval: 1m
    input_series:
      - {series: 'morrow_dropped_log_lines_total{instance="a"}', values: '0x4 1x90'}
      - {series: 'morrow_dropped_log_lines_total{instance="b"}', values: '3x95'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MorrowLogLinesDropped",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  - name: MorrowTooSlow
    interval: 1m
    input_series:
      - {series: 'morrow_too_slow{instance="a"}', values: '0x4 1x9 0x9'}
      - {series: 'morrow_too_slow{instance="b"}', values: '0x25'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MorrowTooSlow",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  - name: MorrowClockSkewed
    interval: 1m
    input_series:
      - {series: 'morrow_clock_skewed{instance="a"}', values: '0x4 1x9 0x9'}
      - {series: 'morrow_clock_skewed{instance="b"}', values: '0x25'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MorrowClockSkewed",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  - name: MorrowClockStepUnconfirmed
    interval: 1m
    input_series:
      - {series: 'morrow_block_time_lag_seconds{instance="a"}', values: '0x4 28800x9 0x9'}
      - {series: 'morrow_block_time_lag_seconds{instance="b"}', values: '0x25'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MorrowClockStepUnconfirmed",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  - name: MorrowBlockTimeAhead
    interval: 1m
    input_series:
      - {series: 'morrow_block_time_lag_seconds{instance="a"}', values: '0x4 -28800x9 0x9'}
      - {series: 'morrow_block_time_lag_seconds{instance="b"}', values: '0x25'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MorrowBlockTimeAhead",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  - name: MorrowCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'morrow_certificate_expiry_timestamp_seconds{instance="a"}', values: '1209900x30'}
      - {series: 'morrow_certificate_expiry_timestamp_seconds{instance="b"}', values: '2592000x30'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MorrowCertificateExpiring",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 4m, exp_samples: []}
  - name: MorrowConfigReloadFailed
    interval: 1m
    input_series:
      - {series: 'morrow_config_reload_failed{instance="a"}', values: '0x4 1x9 0x20'}
      - {series: 'morrow_config_reload_failed{instance="b"}', values: '0x30'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MorrowConfigReloadFailed",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 25m, exp_samples: []}
  - name: MorrowArithmeticFault
    interval: 1m
    input_series:
      - {series: 'morrow_arithmetic_faults_total{instance="a"}', values: '0x4 1x30'}
      - {series: 'morrow_arithmetic_faults_total{instance="b"}', values: '0x30'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MorrowArithmeticFault",instance="a"}', value: 1}
      - {expr: *firing, eval_time: 25m, exp_samples: []}
  - name: MorrowChangeOverdue
    interval: 1m
    input_series:
      - {series: 'morrow_change_activation_timestamp_seconds{instance="a"}', values: '30x20'}
      - {series: 'morrow_change_activation_timestamp_seconds{instance="b"}', values: '3600x20'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MorrowChangeOverdue",instance="a"}', value: 1}
  - name: MorrowRetiredShare
    interval: 1m
    input_series:
      - {series: 'morrow_retired_keys{instance="a"}', values: '1x5'}
      - {series: 'morrow_retired_keys{instance="b"}', values: '0x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MorrowRetiredShare",instance="a"}', value: 1}
  - name: MorrowMemberNotInEpoch
    interval: 1m
    input_series:
      - {series: 'morrow_unconfirmed_members{instance="a"}', values: '1x15'}
      - {series: 'morrow_unconfirmed_members{instance="b"}', values: '0x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="MorrowMemberNotInEpoch",instance="a"}', value: 1}
