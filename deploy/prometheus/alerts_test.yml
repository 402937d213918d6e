# Unit tests of alerts.yml: make test-alerts. Each series has one sample a minute.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: one unbacked voucher fires, although the other ledger escrows a denom of the same name
    interval: 1m
    input_series:
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k0"}', values: 2x20}
      - {series: 'proofrelay_synced{ledger="osprey", instance="o0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="osprey", instance="o0"}', values: 2x20}
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k0", denom="uusd"}', values: 1000x20}
      - {series: 'proofrelay_escrowed_units{ledger="osprey", instance="o0", denom="uusd"}', values: 5000x20}
      - {series: 'proofrelay_voucher_supply_units{ledger="kestrel", instance="k0", denom="osprey/uusd"}', values: 5000x20}
      - {series: 'proofrelay_voucher_supply_units{ledger="osprey", instance="o0", denom="kestrel/uusd"}', values: 1000x4 1001x15}
    alert_rule_test:
      - {alertname: ProofrelayVouchersExceedEscrow, eval_time: 4m, exp_alerts: []}
      - alertname: ProofrelayVouchersExceedEscrow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, denom: kestrel/uusd}
            exp_annotations: {summary: "The supply of kestrel/uusd exceeds its escrow by at least 1 base units"}
      - {alertname: ProofrelaySupplyNotMonitored, eval_time: 20m, exp_alerts: []}

  - name: only an inflow limit on the escrowing ledger protects an escrow
    interval: 1m
    input_series:
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k0", denom="uusd"}', values: 1000x20}
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k1", denom="uusd"}', values: 1000x20}
      - {series: 'proofrelay_flow_limit_units{ledger="kestrel", instance="k0", denom="uusd", direction="out"}', values: 50x20}
      - {series: 'proofrelay_flow_limit_units{ledger="osprey", instance="o0", denom="uusd", direction="in"}', values: 50x20}
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k0", denom="ukes"}', values: 1000x20}
      - {series: 'proofrelay_flow_limit_units{ledger="kestrel", instance="k0", denom="ukes", direction="in"}', values: 50x20}
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k0", denom="ueur"}', values: 0x20}
    alert_rule_test:
      - {alertname: ProofrelayEscrowWithoutFlowLimit, eval_time: 14m, exp_alerts: []}
      - alertname: ProofrelayEscrowWithoutFlowLimit
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, denom: uusd}
            exp_annotations: {summary: "No inflow limit protects the escrow of uusd on kestrel"}

  - name: scrape skew does not fire while the totals rise or fall
    interval: 1m
    input_series:
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k0"}', values: 2x20}
      - {series: 'proofrelay_synced{ledger="osprey", instance="o0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="osprey", instance="o0"}', values: 2x20}
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k0", denom="uusd"}', values: 1000+100x10 1900-100x9}
      - {series: 'proofrelay_voucher_supply_units{ledger="osprey", instance="o0", denom="kestrel/uusd"}', values: 1050+100x10 1950-100x9}
    alert_rule_test:
      - {alertname: ProofrelayVouchersExceedEscrow, eval_time: 2m, exp_alerts: []}
      - {alertname: ProofrelayVouchersExceedEscrow, eval_time: 9m, exp_alerts: []}
      - {alertname: ProofrelayVouchersExceedEscrow, eval_time: 12m, exp_alerts: []}
      - {alertname: ProofrelayVouchersExceedEscrow, eval_time: 20m, exp_alerts: []}

  - name: old totals of a validator that is behind are not compared
    interval: 1m
    input_series:
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k0"}', values: 2x20}
      - {series: 'proofrelay_synced{ledger="osprey", instance="o0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="osprey", instance="o0"}', values: 90+60x20}
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k0", denom="uusd"}', values: 1000x20}
      - {series: 'proofrelay_voucher_supply_units{ledger="osprey", instance="o0", denom="kestrel/uusd"}', values: 9000x20}
    alert_rule_test:
      - {alertname: ProofrelayVouchersExceedEscrow, eval_time: 10m, exp_alerts: []}
      - alertname: ProofrelaySupplyNotMonitored
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, denom: kestrel/uusd}
            exp_annotations: {summary: "Only one ledger reports current totals for kestrel/uusd"}

  - name: a denom without a voucher is monitored while both ledgers report
    interval: 1m
    input_series:
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k0"}', values: 2x20}
      - {series: 'proofrelay_synced{ledger="osprey", instance="o0"}', values: 1x20}
      - {series: 'proofrelay_block_age_seconds{ledger="osprey", instance="o0"}', values: 2x20}
      - {series: 'proofrelay_escrowed_units{ledger="kestrel", instance="k0", denom="ueur"}', values: 0x20}
    alert_rule_test:
      - {alertname: ProofrelaySupplyNotMonitored, eval_time: 20m, exp_alerts: []}

  - name: a frozen client fires, but not the replay of a past freeze
    interval: 1m
    input_series:
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 0x5}
      - {series: 'proofrelay_light_client_frozen{ledger="kestrel", instance="k0"}', values: 1x5}
      - {series: 'proofrelay_synced{ledger="osprey", instance="o0"}', values: 1x5}
      - {series: 'proofrelay_light_client_frozen{ledger="osprey", instance="o0"}', values: 0 0 1 1}
    alert_rule_test:
      - {alertname: ProofrelayLightClientFrozen, eval_time: 1m, exp_alerts: []}
      - alertname: ProofrelayLightClientFrozen
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: osprey}
            exp_annotations: {summary: "The light client on osprey is frozen"}

  - name: a double sign fires for an hour, also after a restart
    interval: 1m
    input_series:
      - {series: 'proofrelay_conflicting_votes_total{ledger="kestrel", instance="k0"}', values: 0 0 1 0x70}
    alert_rule_test:
      - {alertname: ProofrelayDoubleSign, eval_time: 1m, exp_alerts: []}
      - alertname: ProofrelayDoubleSign
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel}
            exp_annotations: {summary: "A validator of kestrel signed conflicting votes"}
      - {alertname: ProofrelayDoubleSign, eval_time: 70m, exp_alerts: []}

  - name: a stall fires, but not one validator that is behind
    interval: 1m
    input_series:
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k0"}', values: 1x5}
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k1"}', values: 0+60x5}
      - {series: 'proofrelay_block_age_seconds{ledger="osprey", instance="o0"}', values: 0+60x5}
    alert_rule_test:
      - {alertname: ProofrelayLedgerStalled, eval_time: 1m, exp_alerts: []}
      - alertname: ProofrelayLedgerStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: osprey}
            exp_annotations: {summary: "osprey has finalized no block for 3m 0s"}

  - name: the exit of all scraped validators during a stall does not delay its alert
    interval: 15s
    input_series:
      - {series: 'up{job="proofrelay-validator", ledger="kestrel", instance="k0"}', values: 1x7 0x20}
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k0"}', values: 1x3 5+15x3 stale}
    alert_rule_test:
      - alertname: ProofrelayLedgerStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel}
            exp_annotations: {summary: "kestrel has finalized no block for 2m 5s"}

  - name: the exit of all scraped validators fires a stall, and resolves no critical alert
    interval: 15s
    input_series:
      - {series: 'up{job="proofrelay-validator", ledger="kestrel", instance="k0"}', values: 1x8 0x60}
      - {series: 'proofrelay_block_age_seconds{ledger="kestrel", instance="k0"}', values: 1x8 stale}
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 1x8 stale}
      - {series: 'proofrelay_light_client_frozen{ledger="kestrel", instance="k0"}', values: 1x8 stale}
      - {series: 'proofrelay_backlog_age_seconds{ledger="kestrel", instance="k0"}', values: 180x8 stale}
      - {series: 'up{job="proofrelay-validator", ledger="osprey", instance="o0"}', values: 1x8 0x60}
      - {series: 'up{job="proofrelay-validator", ledger="osprey", instance="o1"}', values: 1x69}
      - {series: 'proofrelay_block_age_seconds{ledger="osprey", instance="o1"}', values: 1x69}
    alert_rule_test:
      - {alertname: ProofrelayLedgerStalled, eval_time: 3m, exp_alerts: []}
      - alertname: ProofrelayLedgerStalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel}
            exp_annotations: {summary: "kestrel has no scraped validator that reports blocks"}
      - alertname: ProofrelayLightClientFrozen
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel}
            exp_annotations: {summary: "The light client on kestrel is frozen"}
      - alertname: ProofrelayBacklogAge
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel}
            exp_annotations: {summary: "A packet of kestrel has been unsettled for 3m 0s"}

  - name: peak traffic with short timeouts fires only after relaying stops
    interval: 1m
    input_series:
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 1x10}
      - {series: 'proofrelay_header_lag_seconds{ledger="kestrel", instance="k0"}', values: 14x4 60+60x5}
      - {series: 'proofrelay_backlog_age_seconds{ledger="kestrel", instance="k0"}', values: 16x4 60+60x5}
      - {series: 'proofrelay_backlog_packets{ledger="kestrel", instance="k0"}', values: 48000x4 180000+180000x5}
      - {series: 'proofrelay_packets_near_timeout{ledger="kestrel", instance="k0"}', values: 500x10}
    alert_rule_test:
      - {alertname: ProofrelayHeaderLag, eval_time: 4m, exp_alerts: []}
      - {alertname: ProofrelayBacklogSize, eval_time: 4m, exp_alerts: []}
      - {alertname: ProofrelayBacklogAge, eval_time: 4m, exp_alerts: []}
      - {alertname: ProofrelayPacketsNearTimeout, eval_time: 4m, exp_alerts: []}
      - alertname: ProofrelayHeaderLag
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel}
            exp_annotations: {summary: "Packets of kestrel have waited 5m 0s for a header"}
      - alertname: ProofrelayBacklogSize
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel}
            exp_annotations: {summary: "kestrel has 900k unsettled packets"}
      - alertname: ProofrelayBacklogAge
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel}
            exp_annotations: {summary: "A packet of kestrel has been unsettled for 5m 0s"}
      - alertname: ProofrelayPacketsNearTimeout
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel}
            exp_annotations: {summary: "500 packets of kestrel are within a minute of their timeout, or past it"}

  - name: rejections fire by reason, except lost races
    interval: 1m
    input_series:
      - {series: 'proofrelay_relay_rejections_total{ledger="kestrel", instance="k0", reason="duplicate"}', values: 0+6000x20}
      - {series: 'proofrelay_relay_rejections_total{ledger="kestrel", instance="k0", reason="invalid_proof"}', values: 0+300x20}
      - {series: 'proofrelay_mempool_transactions_total{ledger="kestrel", instance="k0", result="accepted"}', values: 0+180000x20}
      - {series: 'proofrelay_mempool_transactions_total{ledger="kestrel", instance="k0", result="insufficient_funds"}', values: 0+1200x20}
      - {series: 'proofrelay_mempool_refused_transactions_total{ledger="kestrel", instance="k0", limit="rate"}', values: 0+120x20}
      - {series: 'proofrelay_mempool_refused_transactions_total{ledger="osprey", instance="o0", limit="rate"}', values: 0x15 9000x4}
    alert_rule_test:
      - alertname: ProofrelayRelayRejections
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, reason: invalid_proof}
            exp_annotations: {summary: "kestrel rejects 5 relay messages/s as invalid_proof"}
      - alertname: ProofrelayTransactionRejections
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, result: insufficient_funds}
            exp_annotations: {summary: "kestrel rejects 20 transactions/s as insufficient_funds"}
      - alertname: ProofrelayOverload
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, limit: rate}
            exp_annotations: {summary: "kestrel refuses 2 transactions/s at the limit rate"}

  - name: a validator is down, loads its state, catches up and becomes ready
    interval: 1m
    input_series:
      - {series: 'up{ledger="kestrel", instance="k0", job="proofrelay-validator"}', values: 0x3 1x20}
      - {series: 'proofrelay_ready{ledger="kestrel", instance="k0", job="proofrelay-validator"}', values: _x11 0x4 1x5}
    alert_rule_test:
      - alertname: ProofrelayProcessDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, job: proofrelay-validator, instance: k0}
            exp_annotations: {summary: "k0 does not answer scrapes"}
      - {alertname: ProofrelayValidatorNotReady, eval_time: 8m, exp_alerts: []}
      - alertname: ProofrelayValidatorNotReady
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, job: proofrelay-validator, instance: k0}
            exp_annotations: {summary: "k0 is behind, cut off or on a halted ledger"}
      - alertname: ProofrelayValidatorNotReady
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, job: proofrelay-validator, instance: k0}
            exp_annotations: {summary: "k0 is behind, cut off or on a halted ledger"}
      - {alertname: ProofrelayValidatorNotReady, eval_time: 18m, exp_alerts: []}

  - name: disk space and clock offset fire per host
    interval: 1m
    input_series:
      - {series: 'proofrelay_store_available_bytes{ledger="kestrel", instance="k0"}', values: 5000000000x15}
      - {series: 'proofrelay_store_available_bytes{ledger="kestrel", instance="k1"}', values: 50000000000x15}
      - {series: 'proofrelay_clock_offset_seconds{ledger="kestrel", instance="k0"}', values: -3+0x15}
      - {series: 'proofrelay_clock_offset_seconds{ledger="kestrel", instance="k1"}', values: 0.1x15}
    alert_rule_test:
      - alertname: ProofrelayDiskSpaceLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "k0 has 5GB of free disk space"}
      - alertname: ProofrelayClockOffset
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "The clock of k0 differs from its ledger's by 3s"}

  - name: a filling disk fires two weeks before its reserve, and again when payments are refused
    interval: 1m
    input_series:
      # Both disks lose 1.44 GB a day, which leaves 20 GB less after 14 days.
      - {series: 'proofrelay_store_available_bytes{ledger="kestrel", instance="k0"}', values: 26000000000-1000000x70}
      - {series: 'proofrelay_store_available_bytes{ledger="kestrel", instance="k1"}', values: 26000000000-1000000x70}
      - {series: 'proofrelay_disk_reserve_bytes{ledger="kestrel", instance="k0"}', values: 14000000000x70}
      - {series: 'proofrelay_disk_reserve_bytes{ledger="kestrel", instance="k1"}', values: 2000000000x70}
      - {series: 'proofrelay_disk_refuses_payments{ledger="kestrel", instance="k0"}', values: 0x60 1x9}
      - {series: 'proofrelay_disk_refuses_payments{ledger="kestrel", instance="k1"}', values: 0x70}
    alert_rule_test:
      - alertname: ProofrelayDiskFilling
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "The disk of k0 will reach its reserve within 14 days"}
      - alertname: ProofrelayDiskSpaceLow
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "k0 has 25.93GB of free disk space"}
      - {alertname: ProofrelayPaymentsRefused, eval_time: 60m, exp_alerts: []}
      - alertname: ProofrelayPaymentsRefused
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "k0 refuses payments, because its disk or those of a third of kestrel are nearly full"}

  - name: an upgrade is due until it is scheduled, and an unknown version names its height
    interval: 1m
    input_series:
      - {series: 'proofrelay_synced{ledger="kestrel", instance="k0"}', values: 1x40}
      - {series: 'proofrelay_supported_protocol_version{ledger="kestrel", instance="k0"}', values: 2x40}
      - {series: 'proofrelay_protocol_version{ledger="kestrel", instance="k0"}', values: 1x19 2x20}
      - {series: 'proofrelay_scheduled_protocol_version{ledger="kestrel", instance="k0"}', values: 0x14 2x4 0x14 3x5}
      - {series: 'proofrelay_scheduled_upgrade_height{ledger="kestrel", instance="k0"}', values: 0x14 600x4 0x14 5000000x5}
    alert_rule_test:
      - alertname: ProofrelayUpgradeDue
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel}
            exp_annotations: {summary: "The upgrade of kestrel to protocol version 2 is due"}
      - {alertname: ProofrelayUpgradeDue, eval_time: 17m, exp_alerts: []}
      - {alertname: ProofrelayUpgradeDue, eval_time: 33m, exp_alerts: []}
      - {alertname: ProofrelayReleaseTooOld, eval_time: 17m, exp_alerts: []}
      - alertname: ProofrelayReleaseTooOld
        eval_time: 37m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "k0 needs a newer release before height 5000000"}

  - name: a gap in the history fires only if peers do not fill it
    interval: 1m
    input_series:
      - {series: 'proofrelay_store_missing_heights{ledger="kestrel", instance="k0"}', values: 300x80}
      - {series: 'proofrelay_store_missing_heights{ledger="kestrel", instance="k1"}', values: 300x10 0x70}
      - {series: 'proofrelay_store_missing_heights{ledger="osprey", instance="o0"}', values: 500x80}
      - {series: 'proofrelay_store_missing_heights{ledger="osprey", instance="o1"}', values: 500x80}
    alert_rule_test:
      - alertname: ProofrelayHistoryGap
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "k0 lacks 300 heights of its history"}

  - name: a repair of the payment log fires, and so does a lookup that waits for one
    interval: 1m
    input_series:
      - {series: 'proofrelay_payment_log_repairs_total{instance="k0"}', values: 0x5 1x5}
      - {series: 'proofrelay_payment_log_repairs_total{instance="k1"}', values: 0x11}
      - {series: 'proofrelay_payment_log_blocked_lookups{instance="k1"}', values: 0x11}
      - {series: 'proofrelay_payment_log_blocked_lookups{instance="k2"}', values: 0x5 3x5}
    alert_rule_test:
      - alertname: ProofrelayPaymentLogDamaged
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: k0}
            exp_annotations: {summary: "k0 has found a damaged file in its payment log or index"}
          - exp_labels: {severity: warning, instance: k2}
            exp_annotations: {summary: "k2 has found a damaged file in its payment log or index"}

  - name: an event before the first scrape of a process fires for one hour
    interval: 1m
    input_series:
      - {series: 'proofrelay_payment_log_repairs_total{ledger="kestrel", instance="k0"}', values: 1x70}
      - {series: 'proofrelay_conflicting_votes_total{ledger="kestrel", instance="k0"}', values: 1x70}
      - {series: 'process_start_time_seconds{ledger="kestrel", instance="k0"}', values: 0x70}
    alert_rule_test:
      - alertname: ProofrelayPaymentLogDamaged
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, ledger: kestrel, instance: k0}
            exp_annotations: {summary: "k0 has found a damaged file in its payment log or index"}
      - alertname: ProofrelayDoubleSign
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: kestrel}
            exp_annotations: {summary: "A validator of kestrel signed conflicting votes"}
      - {alertname: ProofrelayPaymentLogDamaged, eval_time: 65m, exp_alerts: []}
      - {alertname: ProofrelayDoubleSign, eval_time: 65m, exp_alerts: []}

  - name: one relayer's report of a fork fires at once
    interval: 1m
    input_series:
      - {series: 'proofrelay_relayer_fork_detected{instance="r0"}', values: 0x2 1x2}
      - {series: 'proofrelay_relayer_fork_detected{instance="r1"}', values: 0x5}
    alert_rule_test:
      - {alertname: ProofrelayForkDetected, eval_time: 2m, exp_alerts: []}
      - alertname: ProofrelayForkDetected
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A relayer has verified two blocks at one height"}
