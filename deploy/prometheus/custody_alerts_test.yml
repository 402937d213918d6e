# Unit tests of custody_alerts.yml: make test-alerts.
rule_files: [custody_alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy service fires nothing, also while one replica starts
    interval: 1m
    input_series:
      - {series: 'up{job="proofrelay-custody", instance="c0"}', values: 1x40}
      - {series: 'proofrelay_custody_ready{instance="c0"}', values: 1x40}
      - {series: 'proofrelay_custody_ready{instance="c1"}', values: 0x40}
      - {series: 'proofrelay_custody_oldest_open_withdrawal_seconds{instance="c0"}', values: 14x40}
      - {series: 'proofrelay_custody_withdrawals_total{state="paid"}', values: 0+100x40}
      - {series: 'proofrelay_custody_withdrawals_total{state="conflict"}', values: 0x40}
      - {series: 'proofrelay_custody_daily_used{denom="uusd"}', values: 80x40}
      - {series: 'proofrelay_custody_daily_limit{denom="uusd"}', values: 100x40}
      - {series: proofrelay_custody_withdrawals_restored_total, values: 5x40}
      - {series: 'proofrelay_custody_requests_total{status="409"}', values: 0+100x40}
      - {series: 'proofrelay_custody_scanned_block_timestamp_seconds{instance="c0"}', values: 0+60x40}
      - {series: proofrelay_custody_pending_blocks, values: 900-5x40}
      - {series: proofrelay_custody_queue_age_seconds, values: 60x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  - name: each fault fires its alert
    interval: 1m
    input_series:
      - {series: 'up{job="proofrelay-custody", instance="c0"}', values: 1x40}
      - {series: 'up{job="proofrelay-custody", instance="c1"}', values: 0x40}
      - {series: 'proofrelay_custody_ready{instance="c0"}', values: 0x40}
      - {series: 'proofrelay_custody_oldest_open_withdrawal_seconds{instance="c0"}', values: 0+60x40}
      - {series: 'proofrelay_custody_withdrawals_total{state="conflict"}', values: 0x25 1x15}
      - {series: 'proofrelay_custody_daily_used{denom="uusd"}', values: 95x40}
      - {series: 'proofrelay_custody_daily_limit{denom="uusd"}', values: 100x40}
      - {series: proofrelay_custody_withdrawals_restored_total, values: 0x25 5x15}
      - {series: 'proofrelay_custody_requests_total{status="503"}', values: 0+100x40}
      - {series: 'proofrelay_custody_scanned_block_timestamp_seconds{instance="c0"}', values: 60x40}
      - {series: proofrelay_custody_pending_blocks, values: 900x40}
      - {series: proofrelay_custody_queue_age_seconds, values: 0+60x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 10}]

  - name: an event before the first scrape of a process fires for 15 minutes
    interval: 1m
    input_series:
      - {series: 'proofrelay_custody_withdrawals_total{instance="c0", state="conflict"}', values: 1x20}
      - {series: 'proofrelay_custody_withdrawals_restored_total{instance="c0"}', values: 3x20}
      - {series: 'process_start_time_seconds{instance="c0"}', values: 0x20}
    alert_rule_test:
      - alertname: ProofrelayCustodyConflict
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, instance: c0, state: conflict}
            exp_annotations: {summary: "Another program has paid from the hot wallet under the ID of a withdrawal"}
      - alertname: ProofrelayCustodyDatabaseLostWrites
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: c0}
            exp_annotations: {summary: "The database has lost commits of c0"}
      - {alertname: ProofrelayCustodyConflict, eval_time: 20m, exp_alerts: []}
      - {alertname: ProofrelayCustodyDatabaseLostWrites, eval_time: 20m, exp_alerts: []}
