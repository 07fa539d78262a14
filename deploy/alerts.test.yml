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

  - name: one silent observer is a warning, and two are critical
    interval: 5s
    input_series:
      - series: tidewater_observers_listed{ledger="ferrow", instance="a"}
        values: 2x40
      - series: tidewater_observers_following{ledger="ferrow", instance="a"}
        values: 2 1x19 0x19
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 60s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 90s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterObserverSilent", alertstate="firing", ledger="ferrow", severity="warning"}
            value: 1
      - expr: ALERTS{alertstate="firing"}
        eval_time: 180s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterNoObserver", alertstate="firing", ledger="ferrow", severity="critical"}
            value: 1

  - name: the last relay is an alert, and one of two is not
    interval: 5s
    input_series:
      - series: tidewater_link_relays{ledger="tidewater", peer="ferrow", instance="a"}
        values: 3 2x20 1x20
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 160s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 180s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterLastRelay", alertstate="firing", ledger="tidewater", peer="ferrow", severity="warning"}
            value: 1

  - name: a trickle of seizures is usual, and seizing everything is not
    interval: 5s
    input_series:
      - series: tidewater_locked{ledger="ferrow", asset="FERRO", instance="a"}
        values: 10000x130 0x4
      - series: tidewater_seized_total{ledger="ferrow", asset="FERRO", instance="a"}
        values: 0+5x130 10650x4
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 650s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 655s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterUnusualSeizures", alertstate="firing", ledger="ferrow", asset="FERRO", severity="critical"}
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

  - name: one forged command is an alert at once
    interval: 5s
    input_series:
      - series: tidewater_forged_commands_total{ledger="ferrow", instance="a"}
        values: 0 0 1 1
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 10s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterForgedCommand", alertstate="firing", ledger="ferrow", instance="a", severity="critical"}
            value: 1

  - name: one refused leader is an alert at once
    interval: 5s
    input_series:
      - series: tidewater_leaders_refused_total{ledger="ferrow", instance="a"}
        values: 0 0 1 1
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 10s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterLeaderRefused", alertstate="firing", ledger="ferrow", instance="a", severity="critical"}
            value: 1

  - name: a ledger with every replica down is critical
    interval: 5s
    input_series:
      - series: up{job="tidewater", ledger="tidewater", instance="a"}
        values: 1 0x24
      - series: up{job="tidewater", ledger="tidewater", instance="b"}
        values: 1 0x24
      - series: up{job="tidewater", ledger="tidewater", instance="c"}
        values: 1 0x24
      - series: up{job="tidewater", ledger="tidewater", instance="d"}
        values: 1 0x24
      - series: up{job="tidewater", ledger="tidewater", instance="e"}
        values: 1 0x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 0s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterNoLeader"}', value: 1 }
          - { labels: '{alertname="TidewaterMajorityAtRisk"}', value: 1 }

  - name: a replica that is cut off does not hide a stale or stuck link
    interval: 5s
    input_series:
      - series: tidewater_link_fresh{ledger="tidewater", peer="ferrow", instance="a"}
        values: 0x24
      - series: tidewater_link_fresh{ledger="tidewater", peer="ferrow", instance="b"}
        values: 1x24
      - series: tidewater_link_oldest_seconds{ledger="tidewater", peer="ferrow", instance="a"}
        values: 0+5x24
      - series: tidewater_link_oldest_seconds{ledger="tidewater", peer="ferrow", instance="b"}
        values: 0x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="a"}
        values: 0x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="b"}
        values: 0+5x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 20s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterLinkStale"}', value: 1 }
          - { labels: '{alertname="TidewaterLinkStuck"}', value: 1 }

  - name: nor does it raise a false alarm
    interval: 5s
    input_series:
      - series: tidewater_link_oldest_seconds{ledger="tidewater", peer="ferrow", instance="a"}
        values: 0x24
      - series: tidewater_link_oldest_seconds{ledger="tidewater", peer="ferrow", instance="b"}
        values: 0+5x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="b"}
        values: 0+5x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 100s
        exp_samples: []

  - name: old prices, a pause and an empty outflow bucket are critical
    interval: 5s
    input_series:
      - series: tidewater_prices_in_doubt{ledger="tidewater", instance="a"}
        values: 0 2x24
      - series: tidewater_paused{ledger="tidewater", instance="a"}
        values: 0 1x24
      - series: tidewater_outflow_limit{ledger="tidewater", asset="SALT", instance="a"}
        values: 10000x24
      - series: tidewater_outflow_available{ledger="tidewater", asset="SALT", instance="a"}
        values: 500 500 499x22
      - series: tidewater_outflow_limit{ledger="tidewater", asset="GOLD", instance="a"}
        values: 0x24
      - series: tidewater_outflow_available{ledger="tidewater", asset="GOLD", instance="a"}
        values: 0x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 5s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterPricesInDoubt"}', value: 1 }
          - { labels: '{alertname="TidewaterVenuePaused"}', value: 1 }
          - { labels: '{alertname="TidewaterOutflowExhausted"}', value: 1 }

  - name: a restored ledger is critical until it is reopened, whatever a replica that lags says
    interval: 5s
    input_series:
      - series: tidewater_closed{ledger="saltmarsh", instance="a"}
        values: 0 1x12 0x12
      - series: tidewater_closed{ledger="saltmarsh", instance="b"}
        values: 0 1x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterLedgerClosed"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 120s
        exp_samples: []

  - name: a crash raises an alert for each of its effects, and a calm market none
    interval: 5s
    input_series:
      - series: tidewater_price_suspect{ledger="tidewater", name="BTC", instance="a"}
        values: 0x12 1x12
      - series: tidewater_accounts{ledger="tidewater", instance="a"}
        values: 10000x24
      - series: tidewater_breaches_total{ledger="tidewater", instance="a"}
        values: 0+5x12 100+40x12
      - series: tidewater_fund_value_dollars{ledger="tidewater", instance="a"}
        values: 1000x6 800x5 790x12
      - series: tidewater_fund_risk_cap_dollars{ledger="tidewater", instance="a"}
        values: 100x24
      - series: tidewater_fund_risk_dollars{ledger="tidewater", market="BTC", instance="a"}
        values: 90x12 95x12
      - series: tidewater_open_interest_cap{ledger="tidewater", market="BTC", instance="a"}
        values: 100x24
      - series: tidewater_open_interest{ledger="tidewater", market="BTC", instance="a"}
        values: 91x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110s
        exp_samples:
          - { labels: '{alertname="TidewaterPriceSuspect"}', value: 1 }
          - { labels: '{alertname="TidewaterBreachWave"}', value: 1 }
          - { labels: '{alertname="TidewaterFundFalling"}', value: 1 }
          - { labels: '{alertname="TidewaterFundCapNear"}', value: 1 }
          - { labels: '{alertname="TidewaterOpenInterestCapNear"}', value: 1 }

  - name: a replica that replays old breaches is no wave, and one silent reporter is named
    interval: 5s
    input_series:
      - series: tidewater_accounts{ledger="tidewater", instance="a"}
        values: 10000x40
      - series: tidewater_breaches_total{ledger="tidewater", instance="a"}
        values: 5000x15 4000 4500 5000x22
      - series: tidewater_reporter_silent{ledger="tidewater", reporter="ann", instance="a"}
        values: 0x29 1x10
      - series: tidewater_reporter_silent{ledger="tidewater", reporter="bob", instance="a"}
        values: 0x40
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 100s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 145s
        exp_samples: []
      - expr: count by (alertname, reporter) (ALERTS{alertstate="firing"})
        eval_time: 195s
        exp_samples:
          - { labels: '{alertname="TidewaterReporterSilent", reporter="ann"}', value: 1 }

  - name: unbacked credit is an alert at once, and a lack of statements after three minutes
    interval: 5s
    input_series:
      - series: tidewater_gateway_unbacked{form="full", instance="g"}
        values: 0x4 1x60
      - series: tidewater_gateway_backing_proven_seconds{form="short", instance="g"}
        values: 0+5x4 20x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterUnbacked"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidewaterUnbacked"}', value: 1 }
          - { labels: '{alertname="TidewaterBackingUnproven"}', value: 1 }

  - name: a stuck history is an alert long before it loses blocks, and again when it does
    interval: 5s
    input_series:
      - series: tidewater_gateway_history_stuck{ledger="tidewater", instance="g"}
        values: 0x4 1x200
      - series: tidewater_gateway_history_behind_seconds{ledger="tidewater", instance="g"}
        values: 0+5x204
      - series: tidewater_gateway_history_gaps{ledger="tidewater", instance="g"}
        values: 0x180 1x24
      - series: tidewater_history_kept_seconds{ledger="tidewater", instance="a"}
        values: 900x204
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 20s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterHistoryStuck"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidewaterHistoryStuck"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryNearLoss"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="TidewaterHistoryStuck"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryNearLoss"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryGap"}', value: 1 }

  - name: a missing segment and a backup that keeps failing are alerts, and a dropped segment or one failure is not
    interval: 1m
    input_series:
      - series: tidewater_gateway_history_segments{state="dropped", instance="g"}
        values: 5x60
      - series: tidewater_gateway_history_segments{state="missing", instance="g"}
        values: 0x40 1x20
      - series: tidewater_gateway_history_upkeep_failures_total{task="seal", instance="g"}
        values: 0 1x60
      - series: tidewater_gateway_history_upkeep_failures_total{task="backup", instance="g"}
        values: 0x9 1x9 2x9 3x9 4x9 5x9
      - series: tidewater_gateway_history_backup_seconds{instance="g"}
        values: 1x60
      - series: tidewater_gateway_history_backup_seconds{instance="none"}
        values: 0x60
      - series: tidewater_history_kept_seconds{ledger="tidewater", instance="a"}
        values: 3600x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="TidewaterHistorySegmentMissing"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryUpkeepFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterHistoryBackupOld"}', value: 1 }

  - name: a backup that hangs from the start is an alert, and one that is daily or not asked for is not
    interval: 1m
    input_series:
      - series: tidewater_gateway_history_upkeep_due_seconds{instance="hung"}
        values: 1x30
      - series: tidewater_gateway_history_upkeep_due_seconds{instance="daily"}
        values: 1 86400x29
      - series: tidewater_gateway_history_upkeep_due_seconds{instance="none"}
        values: 0x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples:
          - { labels: '{alertname="TidewaterHistoryUpkeepOverdue", instance="hung"}', value: 1 }

  - name: a standby's damaged copy is an alert, and so is an old one unless it is soon deleted
    interval: 1m
    input_series:
      - series: tidewater_standby_damaged_total{instance="at-start"}
        values: 1x10
      - series: tidewater_standby_damaged_total{instance="sound"}
        values: 0x10
      - series: tidewater_standby_retained_copies{instance="sound"}
        values: 0x7 1 1 0
      - series: tidewater_standby_retained_copies{instance="kept"}
        values: 1x10
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="TidewaterStandbyDamaged", instance="at-start"}', value: 1 }
          - { labels: '{alertname="TidewaterStandbyRetainsCopy", instance="kept"}', value: 1 }

  - name: replicas that are cut off do not count toward a majority
    interval: 5s
    input_series:
      - series: tidewater_sound{ledger="tidewater", instance="a"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="b"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="c"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="d"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="e"}
        values: 1x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="d"}
        values: 0+5x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="e"}
        values: 0+5x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterMajorityAtRisk"}', value: 1 }

  - name: a ledger that has a leader and executes nothing is critical
    interval: 5s
    input_series:
      - series: tidewater_sound{ledger="tidewater", instance="a"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="b"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="c"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="d"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="e"}
        values: 1x24
      - series: tidewater_is_leader{ledger="tidewater", instance="a"}
        values: 1x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="a"}
        values: 0+5x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="b"}
        values: 0+5x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="c"}
        values: 0+5x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="d"}
        values: 0+5x24
      - series: tidewater_block_age_seconds{ledger="tidewater", instance="e"}
        values: 0+5x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterLedgerStopped"}', value: 1 }
          - { labels: '{alertname="TidewaterMajorityAtRisk"}', value: 1 }

  - name: replicas whose disks have stalled do not count toward a majority
    interval: 5s
    input_series:
      - series: tidewater_sound{ledger="tidewater", instance="a"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="b"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="c"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="d"}
        values: 1x24
      - series: tidewater_sound{ledger="tidewater", instance="e"}
        values: 1x24
      - series: tidewater_disk_stalled{ledger="tidewater", instance="c"}
        values: 0x24
      - series: tidewater_disk_stalled{ledger="tidewater", instance="d"}
        values: 1x24
      - series: tidewater_disk_stalled{ledger="tidewater", instance="e"}
        values: 1x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterMajorityAtRisk"}', value: 1 }

  - name: a new replica does not hide the fund's fall
    interval: 5s
    input_series:
      - series: tidewater_fund_value_dollars{ledger="tidewater", instance="a"}
        values: 1000x4 650x20
      - series: tidewater_fund_value_dollars{ledger="tidewater", instance="b"}
        values: 1000x4 650x20
      - series: tidewater_fund_value_dollars{ledger="tidewater", instance="new"}
        values: _x12 650x12
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 110s
        exp_samples:
          - { labels: '{alertname="TidewaterFundFalling"}', value: 1 }

  - name: a gap is an alert even if no sample came before it
    interval: 5s
    input_series:
      - series: tidewater_gateway_history_gaps{ledger="tidewater", instance="g"}
        values: 1x24
      - series: tidewater_gateway_history_gap_found_seconds{ledger="tidewater", instance="g"}
        values: 0x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 60s
        exp_samples:
          - { labels: '{alertname="TidewaterHistoryGap"}', value: 1 }

  - name: a standby that stays behind or down is an alert, and one that catches up is not
    interval: 5s
    input_series:
      - series: tidewater_standby_lag_seconds{job="tidewater-standby", ledger="tidewater", instance="behind"}
        values: 0.05x4 3x20
      - series: tidewater_standby_lag_seconds{job="tidewater-standby", ledger="tidewater", instance="reseeded"}
        values: 0.05x4 9x6 0.05x13
      - series: up{job="tidewater-standby", ledger="saltmarsh", instance="down"}
        values: 1x4 0x20
      - series: tidewater_standby_divergences_total{job="tidewater-standby", ledger="tidewater", instance="wrong"}
        values: 0x4 1x20
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 110s
        exp_samples:
          - { labels: '{alertname="TidewaterStandbyBehind", instance="behind"}', value: 1 }
          - { labels: '{alertname="TidewaterStandbyBehind", instance="down"}', value: 1 }
          - { labels: '{alertname="TidewaterStandbyDiverged", instance="wrong"}', value: 1 }

  - name: a short reserve is an alert
    interval: 5s
    input_series:
      - series: tidewater_gate_short{ledger="saltmarsh", asset="SALT", instance="a"}
        values: 0x4 30x4
      - series: tidewater_gate_short{ledger="ferrow", asset="FERRO", instance="b"}
        values: 0x8
    promql_expr_test:
      - expr: count by (alertname, asset) (ALERTS{alertstate="firing", asset!=""})
        eval_time: 40s
        exp_samples:
          - { labels: '{alertname="TidewaterReserveShort", asset="SALT"}', value: 1 }

  - name: a vault's passing problem is no alert, and a disagreement or a silent signer is
    interval: 5s
    input_series:
      - series: tidewater_vault_problem{ledger="saltmarsh", instance="a", code="node_behind"}
        values: 1x40
      - series: tidewater_vault_problem{ledger="saltmarsh", instance="b", code="disagreement"}
        values: _x10 1x30
      - series: tidewater_gate_signers_silent{ledger="saltmarsh", instance="c"}
        values: 0x20 1x20
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 90s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 150s
        exp_samples:
          - labels: ALERTS{alertname="TidewaterVaultInDanger", alertstate="firing", code="disagreement", instance="b", ledger="saltmarsh", severity="critical"}
            value: 1
          - labels: ALERTS{alertname="TidewaterSignerSilent", alertstate="firing", ledger="saltmarsh", severity="warning"}
            value: 1
