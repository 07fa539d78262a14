rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a failover is not an alert, and a lost majority is
    interval: 5s
    input_series:
      - series: tidewater_is_leader{ledger="ferrow", instance="a"}
        values: 1 1 0x12
      - series: tidewater_is_leader{ledger="ferrow", instance="b"}
        values: 0 0 0 1 1 1 0x8
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 25s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 50s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterNoLeader", alertstate="firing", ledger="ferrow", severity="critical"}
            value: 1

  - name: a link is stale only when no replica sees it fresh
    interval: 5s
    input_series:
      - series: tidewater_link_fresh{ledger="tidewater", peer="ferrow", instance="a"}
        values: 0x24
      - series: tidewater_link_fresh{ledger="tidewater", peer="ferrow", instance="b"}
        values: 1x12 0x11
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 60s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 100s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterLinkStale", alertstate="firing", ledger="tidewater", peer="ferrow", severity="critical"}
            value: 1

  - name: one divergence is an alert at once
    interval: 5s
    input_series:
      - series: tidewater_divergences_total{ledger="ferrow", instance="a"}
        values: 0 0 1 1
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 10s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterStateDiverged", alertstate="firing", ledger="ferrow", instance="a", severity="critical"}
            value: 1
