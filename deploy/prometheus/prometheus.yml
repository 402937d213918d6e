# Replace the targets. alerts.yml depends on the job names, and on a ledger label that equals each
# validator's ledger ID.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml, custody_alerts.yml, gateway_alerts.yml]

scrape_configs:
  - job_name: proofrelay-validator
    static_configs:
      - targets: ["kestrel-0.example.org:7103", "kestrel-1.example.org:7103"]
        labels: {ledger: kestrel}
      - targets: ["osprey-0.example.org:7103", "osprey-1.example.org:7103"]
        labels: {ledger: osprey}

  # A relayer's metrics have their own ledger label.
  - job_name: proofrelay-relayer
    static_configs:
      - targets: ["relayer-0.example.org:7200"]

  - job_name: proofrelay-gateway
    static_configs:
      - targets: ["gateway-0.example.org:7301", "gateway-1.example.org:7301"]

  # Only an exchange runs this service. Remove the job otherwise.
  - job_name: proofrelay-custody
    static_configs:
      - targets: ["custody-0.example.org:7401", "custody-1.example.org:7401"]
