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
