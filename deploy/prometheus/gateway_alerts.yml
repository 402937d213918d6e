# docs/gateway.md gives the response to each alert.
groups:
  - name: proofrelay-gateway
    rules:
      - alert: ProofrelayGatewayDown
        expr: up{job="proofrelay-gateway"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} is down"
      - alert: ProofrelayGatewayNotCurrent
        expr: avg_over_time(proofrelay_gateway_current[2m]) < 0.75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} is not current on {{ $labels.ledger }}"
      - alert: ProofrelayNoGatewayCurrent
        expr: max by (job) (up{job="proofrelay-gateway"}) == 0 or max by (job, ledger) (proofrelay_gateway_current) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway can complete a transfer"
      - alert: ProofrelayGatewaySlow
        expr: histogram_quantile(0.9, rate(proofrelay_gateway_block_delay_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} gets the blocks of {{ $labels.ledger }} more than a second late"
      - alert: ProofrelayGatewayBackfillStuck
        expr: proofrelay_gateway_backfill_blocks > 0 and delta(proofrelay_gateway_backfill_blocks[10m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot copy the history of {{ $labels.ledger }}"
      - alert: ProofrelayGatewayOverloaded
        expr: >-
          sum by (job, instance) (
            rate(proofrelay_gateway_refused_watches_total[5m]) or rate(proofrelay_api_limit_hits_total{limit=~"accept_queue|congestion"}[5m])
          ) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} refuses new wallets"
      - alert: ProofrelayGatewayConnectionsFull
        expr: rate(proofrelay_api_limit_hits_total{job="proofrelay-gateway", limit="connections"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} closes connections to admit new ones"
      - alert: ProofrelayGatewayDiskFilling
        expr: min by (job, instance) (predict_linear(proofrelay_gateway_disk_available_bytes[6h], 3 * 86400)) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of gateway {{ $labels.instance }} will be full within three days"
