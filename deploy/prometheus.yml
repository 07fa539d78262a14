# An example. List each ledger's five `metrics_address`es under its name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidewater
    static_configs:
      - labels: { ledger: tidewater }
        targets: [venue-0:7003, venue-1:7003, venue-2:7003, venue-3:7003, venue-4:7003]
