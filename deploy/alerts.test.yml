# `promtool test rules alerts.test.yml`. In each case, instance a is faulty and instance b is healthy.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'morrow_connected_peers{instance="a"}', values: 124x40}
      - {series: 'morrow_connected_peers{instance="b"}', values: 125x40}
      - {series: 'morrow_quorum{instance="a"}', values: 101x40}
      - {series: 'morrow_quorum{instance="b"}', values: 101x40}
      - {series: 'morrow_validators{instance="a"}', values: 150x40}
      - {series: 'morrow_validators{instance="b"}', values: 150x40}
      - {series: 'morrow_disk_total_bytes{instance="a"}', values: 1000000x40}
      - {series: 'morrow_disk_total_bytes{instance="b"}', values: 1000000x40}
      - {series: 'morrow_results_total{instance="a",result="busy"}', values: 0+10x40}
      - {series: 'morrow_results_total{instance="a",result="ordered"}', values: 0+100x40}
      - {series: 'morrow_results_total{instance="b",result="busy"}', values: 0+1x40}
      - {series: 'morrow_results_total{instance="b",result="ordered"}', values: 0+100x40}
      - {series: 'morrow_disk_free_bytes{instance="a"}', values: 500000-200x40}
      - {series: 'morrow_disk_free_bytes{instance="b"}', values: 500000-20x40}
      - {series: 'morrow_missing_blocks{instance="a"}', values: 7x40}
      - {series: 'morrow_missing_blocks{instance="b"}', values: 100-1x40}
    alert_rule_test:
      - alertname: MorrowQuorumAtRisk
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Over half of the tolerated number of validators is disconnected.
      - alertname: MorrowClientsRefused
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Over 5% of requests are answered with busy.
      - alertname: MorrowDiskFilling
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: The disk is over 90% full, or will be full within three days. Add space or set retention_hours.
      - alertname: MorrowHistoryIncomplete
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Blocks are missing and no peer provides them.
