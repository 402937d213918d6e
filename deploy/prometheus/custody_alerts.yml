# docs/custody.md gives the response to each alert.
groups:
  - name: proofrelay-custody
    rules:
      - alert: ProofrelayCustodyDown
        expr: up{job="proofrelay-custody"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Custody replica {{ $labels.instance }} is down"
      - alert: ProofrelayCustodyNotReady
        expr: max by (job) (up{job="proofrelay-custody"}) == 0 or max by (job) (proofrelay_custody_ready) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No custody replica accepts withdrawals"
      - alert: ProofrelayCustodyWithdrawalStuck
        expr: proofrelay_custody_oldest_open_withdrawal_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: "A withdrawal of {{ $labels.instance }} has had no final state for five minutes"
      - alert: ProofrelayCustodyConflict
        # increase() misses an event before the first scrape of a process.
        expr: |
          increase(proofrelay_custody_withdrawals_total{state="conflict"}[15m]) > 0
          or (proofrelay_custody_withdrawals_total{state="conflict"} > 0 and on (job, instance) time() - process_start_time_seconds < 900)
        labels: {severity: critical}
        annotations:
          summary: "Another program has paid from the hot wallet under the ID of a withdrawal"
      - alert: ProofrelayCustodyDailyLimit
        expr: max without (instance) (proofrelay_custody_daily_used / proofrelay_custody_daily_limit) > 0.9
        labels: {severity: warning}
        annotations:
          summary: "Withdrawals of {{ $labels.denom }} from {{ $labels.ledger }} have used 90% of the daily limit"
      - alert: ProofrelayCustodyDatabaseLostWrites
        # increase() misses an event before the first scrape of a process.
        expr: |
          increase(proofrelay_custody_withdrawals_restored_total[15m]) > 0
          or (proofrelay_custody_withdrawals_restored_total > 0 and on (job, instance) time() - process_start_time_seconds < 900)
        labels: {severity: warning}
        annotations:
          summary: "The database has lost commits of {{ $labels.instance }}"
      - alert: ProofrelayCustodyRequestsFailing
        expr: sum by (job, instance) (rate(proofrelay_custody_requests_total{status=~"5..|401"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Requests to {{ $labels.instance }} fail, or lack a valid token"
      - alert: ProofrelayCustodyDepositsBehind
        expr: time() - max without (instance) (proofrelay_custody_scanned_block_timestamp_seconds) > 120
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Deposits on {{ $labels.ledger }} are reported more than two minutes late"
      - alert: ProofrelayCustodyRescanStuck
        expr: proofrelay_custody_pending_blocks > 0 and delta(proofrelay_custody_pending_blocks[10m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot scan earlier blocks of {{ $labels.ledger }} for deposits"
      - alert: ProofrelayCustodyQueueBehind
        expr: max without (instance) (proofrelay_custody_queue_age_seconds) > 900
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The queue {{ $labels.queue }} has an event that is 15 minutes old"
