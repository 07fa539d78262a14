# An example. List each ledger's five `metrics_address`es, its servers and its standby under its name, and every gateway.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidewater
    static_configs:
      - labels: { ledger: tidewater }
        targets: [venue-0:7102, venue-1:7102, venue-2:7102, venue-3:7102, venue-4:7102]
  - job_name: tidewater-observer
    static_configs:
      - labels: { ledger: tidewater }
        targets: [venue-observer-0:7112, venue-observer-1:7112]
  - job_name: tidewater-feed-server
    static_configs:
      - labels: { ledger: tidewater }
        targets: [venue-feeds-0:7112, venue-feeds-1:7112]
  - job_name: tidewater-standby
    static_configs:
      - labels: { ledger: tidewater }
        targets: [venue-standby:7102]
  - job_name: tidewater-vault
    static_configs:
      - labels: { ledger: saltmarsh }
        targets: [signer-0:7122, carrier-0:7122, guardian-0:7122]
  - job_name: tidewater-gateway
    scheme: https
    static_configs:
      - targets: [gateway-0:8443]
