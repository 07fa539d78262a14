groups:
  - name: tidewater
    rules:
      - alert: TidewaterNoLeader
        expr: max by (ledger) (tidewater_is_leader) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.ledger }} has no leader"
          action: "Run `tidewater status`. It names the replicas that the others are waiting for."
      - alert: TidewaterMajorityAtRisk
        expr: sum by (ledger) (tidewater_sound) <= 3
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.ledger }} has only {{ $value }} sound replicas"
          action: "One more failure stops the ledger. Bring the others back before any maintenance."
      - alert: TidewaterReplicaDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: "Start it again, or replace it."
      - alert: TidewaterReplicaRejoining
        expr: tidewater_sound == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not rejoined"
          action: "It needs three sound peers, or all four. `tidewater status` says which it cannot reach."
      - alert: TidewaterReplicaBehind
        expr: tidewater_block_age_seconds > 5 and tidewater_sound == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is executing no blocks"
          action: "Check its network and its disk."
      - alert: TidewaterLeaderChanging
        expr: max by (ledger) (changes(tidewater_term[10m])) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.ledger }} keeps changing its leader"
          action: "Look for a slow disk or network, and keep --silence above the round trip."
      - alert: TidewaterLinkStale
        expr: max by (ledger, peer) (tidewater_link_fresh) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The link to {{ $labels.peer }} is stale, so its collateral backs no new risk"
          action: "Start a relay, and check that ledger's majority. Claims begin to lapse after half the seizure window."
      - alert: TidewaterLinkFrozen
        expr: max by (ledger, peer) (tidewater_link_frozen) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.ledger }} has frozen its link to {{ $labels.peer }}"
          action: "A ledger was restored from a backup, or keys were stolen. Both ledgers' operators must repair the link."
      - alert: TidewaterBacklogGrowing
        expr: min by (ledger, peer) (tidewater_link_backlog) > 500000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Messages from {{ $labels.ledger }} to {{ $labels.peer }} are piling up"
          action: "Check the relays. At backlog_max new locks and releases are refused."
      - alert: TidewaterStateDiverged
        expr: increase(tidewater_divergences_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The state of {{ $labels.instance }} differed from its peers'"
          action: "It rebuilds itself. Check that it runs the same version, test its memory, and run `tidewater audit`."
      - alert: TidewaterLinkKeyMissing
        expr: tidewater_missing_keys > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot sign checkpoints"
          action: "Put its link key in its keys folder, or rotate the ledger's keys. No restart is needed."
      - alert: TidewaterSheddingLoad
        expr: sum by (ledger) (rate(tidewater_refusals_total{code="overloaded"}[1m])) > 100
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.ledger }} is refusing its busiest senders"
          action: "See which stage of tidewater_stage_seconds has grown."
      - alert: TidewaterReplicationSlow
        expr: histogram_quantile(0.99, sum by (ledger, le) (rate(tidewater_stage_seconds_bucket{stage="replication"}[5m]))) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Commits on {{ $labels.ledger }} are slow"
          action: "Three replicas must sync each block. Check their disks and the network between them."
      - alert: TidewaterRecordsFailing
        expr: increase(tidewater_record_failures_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot keep records"
          action: "Free space on its disk before its log fails too, or lower --records-mib."
      - alert: TidewaterClockAdrift
        expr: abs(tidewater_clock_offset_seconds) > 5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is far from its ledger's"
          action: "Fix its time synchronisation. A new leader starts from the median of the replicas' clocks."
