# Unit tests of gateway_alerts.yml: make test-alerts.
rule_files: [gateway_alerts.yml]
evaluation_interval: 1m

tests:
  - name: each fault of g0 fires, and the healthy g1 fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="proofrelay-gateway", instance="g0"}', values: 0x60}
      - {series: 'up{job="proofrelay-gateway", instance="g1"}', values: 1x60}
      - {series: 'proofrelay_gateway_current{ledger="osprey", instance="g0"}', values: 0x60}
      - {series: 'proofrelay_gateway_current{ledger="osprey", instance="g1"}', values: 1x60}
      - {series: 'proofrelay_gateway_block_delay_seconds_bucket{instance="g0", le="1.28"}', values: 0+10x60}
      - {series: 'proofrelay_gateway_block_delay_seconds_bucket{instance="g0", le="+Inf"}', values: 0+30x60}
      - {series: 'proofrelay_gateway_block_delay_seconds_bucket{instance="g1", le="0.64"}', values: 0+29x60}
      - {series: 'proofrelay_gateway_block_delay_seconds_bucket{instance="g1", le="+Inf"}', values: 0+30x60}
      - {series: 'proofrelay_gateway_backfill_blocks{instance="g0"}', values: 900x60}
      - {series: 'proofrelay_gateway_backfill_blocks{instance="g1"}', values: 900-5x60}
      - {series: 'proofrelay_api_limit_hits_total{job="proofrelay-gateway", instance="g0", limit="connections"}', values: 0+5x60}
      - {series: 'proofrelay_api_limit_hits_total{job="proofrelay-gateway", instance="g1", limit="request_rate"}', values: 0+5x60}
      - {series: 'proofrelay_gateway_disk_available_bytes{instance="g0"}', values: 4000-1x60}
      - {series: 'proofrelay_gateway_disk_available_bytes{instance="g1"}', values: 5000-1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{instance="g0"}', value: 6}]

  - name: losing one ledger on every gateway is critical
    interval: 1m
    input_series:
      - {series: 'proofrelay_gateway_current{ledger="kestrel", instance="g0"}', values: 1x10}
      - {series: 'proofrelay_gateway_current{ledger="osprey", instance="g0"}', values: 1x4 0x5}
    alert_rule_test:
      - {alertname: ProofrelayNoGatewayCurrent, eval_time: 4m, exp_alerts: []}
      - alertname: ProofrelayNoGatewayCurrent
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, ledger: osprey}
            exp_annotations: {summary: "No gateway can complete a transfer"}

  - name: refusals for lack of watches or of CPU are an overload, but rare ones are not
    interval: 1m
    input_series:
      - {series: 'proofrelay_gateway_refused_watches_total{instance="g0"}', values: 0+600x20}
      - {series: 'proofrelay_gateway_refused_watches_total{instance="g1"}', values: 0x20}
      - {series: 'proofrelay_api_limit_hits_total{instance="g1", limit="accept_queue"}', values: 0+600x20}
      - {series: 'proofrelay_gateway_refused_watches_total{instance="g2"}', values: 0+5x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ProofrelayGatewayOverloaded", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="g0"}', value: 1}, {labels: '{instance="g1"}', value: 1}]
