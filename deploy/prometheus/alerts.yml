# The thresholds assume block intervals of at most 12 s and a peak of 3,000 transfers/s.
# docs/monitoring.md gives the response to each alert.
groups:
  - name: proofrelay-safety
    rules:
      # Both series are labeled with the voucher's denom, such as kestrel/uusd. They omit validators
      # that are behind, whose old totals are not comparable with the other ledger's.
      - record: denom:proofrelay_escrowed_units:max
        expr: |
          max by (denom) (label_join(
            proofrelay_escrowed_units and on (job, instance) (proofrelay_synced == 1 and proofrelay_block_age_seconds < 60),
            "denom", "/", "ledger", "denom"))
      - record: denom:proofrelay_voucher_supply_units:min
        expr: |
          min by (denom) (
            proofrelay_voucher_supply_units and on (job, instance) (proofrelay_synced == 1 and proofrelay_block_age_seconds < 60))

      # The ledgers are scraped at different times, so one sample of the supply can exceed one of the
      # escrow. The window is longer than that skew plus the block age allowed above.
      - alert: ProofrelayVouchersExceedEscrow
        expr: min_over_time(denom:proofrelay_voucher_supply_units:min[2m]) - max_over_time(denom:proofrelay_escrowed_units:max[2m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The supply of {{ $labels.denom }} exceeds its escrow by at least {{ $value }} base units"
      # An inflow limit of the native denom is the only bound on what a hostile quorum of the other ledger can take.
      - alert: ProofrelayEscrowWithoutFlowLimit
        expr: |
          max by (ledger, denom) (proofrelay_escrowed_units > 0)
            unless on (ledger, denom) proofrelay_flow_limit_units{direction="in"}
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No inflow limit protects the escrow of {{ $labels.denom }} on {{ $labels.ledger }}"
      # While both ledgers report, an escrow without a supply only means that the denom's voucher is not listed.
      - alert: ProofrelaySupplyNotMonitored
        expr: |
          (denom:proofrelay_escrowed_units:max unless denom:proofrelay_voucher_supply_units:min
            unless on () count(count by (ledger) (proofrelay_synced == 1 and proofrelay_block_age_seconds < 60)) > 1)
          or (denom:proofrelay_voucher_supply_units:min unless denom:proofrelay_escrowed_units:max)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only one ledger reports current totals for {{ $labels.denom }}"
      # While none of a ledger's targets reports, this keeps its last value, so that an outage resolves no alert.
      - record: ledger:proofrelay_light_client_frozen:max
        expr: |
          max by (ledger) (proofrelay_light_client_frozen and proofrelay_synced == 1)
          or (ledger:proofrelay_light_client_frozen:max and on (ledger) up{job="proofrelay-validator"})
      - alert: ProofrelayLightClientFrozen
        expr: ledger:proofrelay_light_client_frozen:max == 1
        labels: {severity: critical}
        annotations:
          summary: "The light client on {{ $labels.ledger }} is frozen"
      - alert: ProofrelayForkDetected
        expr: max(proofrelay_relayer_fork_detected) == 1
        labels: {severity: critical}
        annotations:
          summary: "A relayer has verified two blocks at one height"
      - alert: ProofrelayDoubleSign
        # increase() misses an event before the first scrape of a process.
        expr: |
          max by (ledger) (increase(proofrelay_conflicting_votes_total[1h]) > 0
            or (proofrelay_conflicting_votes_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600))
        labels: {severity: critical}
        annotations:
          summary: "A validator of {{ $labels.ledger }} signed conflicting votes"

  - name: proofrelay-transfers
    rules:
      # The value is 0 if none of a ledger's targets has reported a block age for a minute.
      - alert: ProofrelayLedgerStalled
        # The age of the last reported block keeps growing after its validator has exited.
        expr: |
          time() - max by (ledger) (
            max_over_time((timestamp(proofrelay_block_age_seconds) - proofrelay_block_age_seconds)[2m:5s])) > 60
          or (0 * max by (ledger) (up{job="proofrelay-validator"})
            unless on (ledger) last_over_time(proofrelay_block_age_seconds[1m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.ledger }} has
            {{ if $value }}finalized no block for {{ $value | humanizeDuration }}{{ else }}no scraped validator that reports blocks{{ end }}
      - alert: ProofrelayHeaderLag
        expr: max by (ledger) (proofrelay_header_lag_seconds and proofrelay_synced == 1) > 45
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Packets of {{ $labels.ledger }} have waited {{ $value | humanizeDuration }} for a header"
      - alert: ProofrelayBacklogSize
        expr: max by (ledger) (proofrelay_backlog_packets and proofrelay_synced == 1) > 200000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ledger }} has {{ $value | humanize }} unsettled packets"
      # This too keeps its last value while none of a ledger's targets reports.
      - record: ledger:proofrelay_backlog_age_seconds:max
        expr: |
          max by (ledger) (proofrelay_backlog_age_seconds and proofrelay_synced == 1)
          or (ledger:proofrelay_backlog_age_seconds:max and on (ledger) up{job="proofrelay-validator"})
      - alert: ProofrelayBacklogAge
        expr: ledger:proofrelay_backlog_age_seconds:max > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A packet of {{ $labels.ledger }} has been unsettled for {{ $value | humanizeDuration }}"
      # A sender may choose a timeout of under a minute, so this also requires a delay in relaying.
      - alert: ProofrelayPacketsNearTimeout
        expr: max by (ledger) (proofrelay_packets_near_timeout and proofrelay_synced == 1 and proofrelay_backlog_age_seconds > 60) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} packets of {{ $labels.ledger }} are within a minute of their timeout, or past it"

  - name: proofrelay-rejections
    rules:
      # The excluded reasons are the normal result of a lost race between relayers.
      - alert: ProofrelayRelayRejections
        expr: |
          sum by (ledger, reason) (rate(proofrelay_relay_rejections_total{
            reason!~"duplicate|already_received|pruned|not_in_flight|known_height|unneeded_header"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ledger }} rejects {{ $value | humanize }} relay messages/s as {{ $labels.reason }}"
      - alert: ProofrelayTransactionRejections
        expr: sum by (ledger, result) (rate(proofrelay_mempool_transactions_total{result!~"accepted|duplicate"}[5m])) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ledger }} rejects {{ $value | humanize }} transactions/s as {{ $labels.result }}"
      - alert: ProofrelayOverload
        expr: sum by (ledger, limit) (rate(proofrelay_mempool_refused_transactions_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.ledger }} refuses {{ $value | humanize }} transactions/s at the limit {{ $labels.limit }}"

  - name: proofrelay-processes
    rules:
      - alert: ProofrelayProcessDown
        expr: up{job=~"proofrelay-.+"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      # A validator exports no proofrelay_ready until it has loaded its state.
      - alert: ProofrelayValidatorNotReady
        expr: up{job="proofrelay-validator"} == 1 unless proofrelay_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind, cut off or on a halted ledger"
      - alert: ProofrelayDiskSpaceLow
        expr: proofrelay_store_available_bytes < 10e9 or proofrelay_store_available_bytes < 2 * proofrelay_disk_reserve_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B of free disk space"
      - alert: ProofrelayDiskFilling
        expr: predict_linear(proofrelay_store_available_bytes[1d], 14 * 86400) < proofrelay_disk_reserve_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will reach its reserve within 14 days"
      - alert: ProofrelayPaymentsRefused
        expr: proofrelay_disk_refuses_payments == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses payments, because its disk or those of a third of {{ $labels.ledger }} are nearly full"
      # A gap that all validators share, such as what they pruned under an earlier retention, cannot be filled.
      - alert: ProofrelayHistoryGap
        expr: |
          proofrelay_store_missing_heights > 0 unless (
            proofrelay_store_missing_heights == on (ledger) group_left min by (ledger) (proofrelay_store_missing_heights)
            and on (ledger) count by (ledger) (proofrelay_store_missing_heights) > 1)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} heights of its history"
      - alert: ProofrelayPaymentLogDamaged
        # increase() misses an event before the first scrape of a process.
        expr: |
          increase(proofrelay_payment_log_repairs_total[1h]) > 0 or proofrelay_payment_log_blocked_lookups > 0
          or (proofrelay_payment_log_repairs_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged file in its payment log or index"
      - alert: ProofrelayUpgradeDue
        expr: |
          max by (ledger) (proofrelay_supported_protocol_version > proofrelay_protocol_version
            and proofrelay_scheduled_protocol_version == 0 and proofrelay_synced == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The upgrade of {{ $labels.ledger }} to protocol version {{ $value }} is due"
      - alert: ProofrelayReleaseTooOld
        expr: proofrelay_scheduled_upgrade_height and proofrelay_scheduled_protocol_version > proofrelay_supported_protocol_version
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} needs a newer release before height {{ $value | printf \"%.0f\" }}"
      - alert: ProofrelayClockOffset
        expr: abs(proofrelay_clock_offset_seconds) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its ledger's by {{ $value | humanizeDuration }}"
