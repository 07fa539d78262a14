# A replica that is cut off reports what it last knew, so rules about a ledger's state leave out any
# whose last block is over 5 s old.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNoLeader
        expr: max by (ledger) (tidewater_is_leader) == 0 or max by (ledger) (up{job="tidewater"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.ledger }} has no leader"
          action: "Run `tidewater status`. It names the replicas that the others are waiting for."
      - alert: TidewaterLedgerStopped
        expr: count by (ledger) (tidewater_block_age_seconds > 5) >= 3 unless on (ledger) tidewater_block_age_seconds <= 5
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No replica of {{ $labels.ledger }} is executing blocks"
          action: "Run `tidewater doctor`. Look for stalled disks, and for a blocked peer port."
      - alert: TidewaterMajorityAtRisk
        expr: sum by (ledger) (0 * tidewater_sound and on (instance) (tidewater_block_age_seconds > 5 or tidewater_disk_stalled == 1) or tidewater_sound) <= 3 or sum by (ledger) (up{job="tidewater"}) <= 3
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
      - alert: TidewaterDataLost
        expr: sum by (ledger) (tidewater_lost_data) >= 3
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas of {{ $labels.ledger }} have lost data, so it waits"
          action: "Keep their folders, and restore the ledger by the runbook."
      - alert: TidewaterLedgerClosed
        expr: min by (ledger) (tidewater_closed unless on (instance) tidewater_block_age_seconds > 5) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.ledger }} was restored, and is closed until its operators reopen it"
          action: "`tidewater doctor` lists the steps that are left. See the runbook's 'Restore a ledger'."
      - alert: TidewaterReplicaBehind
        expr: tidewater_block_age_seconds > 5 and tidewater_sound == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is executing no blocks"
          action: "Check its network and its disk."
      - alert: TidewaterDiskStalled
        expr: tidewater_disk_stalled == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is waiting for its disk, and helps to commit nothing"
          action: "Repair the disk, or start the replica with an empty folder on another."
      - alert: TidewaterLeaderChanging
        expr: max by (ledger) (changes(tidewater_term[10m])) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.ledger }} keeps changing its leader"
          action: "Look for a slow disk or network, and keep --silence above the round trip."
      - alert: TidewaterLinkStale
        expr: max by (ledger, peer) (tidewater_link_fresh unless on (instance) tidewater_block_age_seconds > 5) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The link from {{ $labels.ledger }} to {{ $labels.peer }} is stale"
          action: "Start a relay, and check that the other ledger has a majority and is upgraded. Claims begin to lapse after half the seizure window."
      - alert: TidewaterLinkStuck
        expr: min by (ledger, peer) (tidewater_link_oldest_seconds unless on (instance) tidewater_block_age_seconds > 5) > 10
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "A message from {{ $labels.ledger }} to {{ $labels.peer }} has waited {{ $value | humanizeDuration }}"
          action: "Start a relay of your own. Those that run skip a lane, or cannot keep up."
      - alert: TidewaterLastRelay
        expr: max by (ledger, peer) (tidewater_link_relays) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Only one relay carries proofs from {{ $labels.peer }} to {{ $labels.ledger }}"
          action: "Start another with `tidewater relay`, on another machine. If the last stops, the link goes stale."
      - alert: TidewaterConnectionsNearLimit
        expr: tidewater_connections / tidewater_connections_max > 0.8
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of the connections that it takes"
          action: "Move clients and spare relays to gateways, and check its limit on open files. At the limit it refuses newcomers."
      - alert: TidewaterUnusualSeizures
        expr: max by (ledger, asset) (increase(tidewater_seized_total[10m]) / max_over_time(tidewater_locked[10m])) > 0.1
        labels: { severity: critical }
        annotations:
          summary: "The venue has seized {{ $value | humanizePercentage }} of the {{ $labels.asset }} locked on {{ $labels.ledger }} in ten minutes"
          action: "If no crash explains it, have three operators sign `tidewater operator propose --ledger {{ $labels.ledger }} --key KEY --out change.json suspend-link tidewater`. See the runbook's \"Watch the venue\"."
      - alert: TidewaterLinkFrozen
        expr: max by (ledger, peer) (tidewater_link_frozen) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.ledger }} has frozen its link to {{ $labels.peer }}"
          action: "`tidewater doctor` gives the cause. Both ledgers' operators must repair the link."
      - alert: TidewaterReserveShort
        expr: max by (ledger, asset) (tidewater_gate_short) > 0
        labels: { severity: critical }
        annotations:
          summary: "The reserve of {{ $labels.asset }} on {{ $labels.ledger }} is under what is owed"
          action: "Its redemptions have stopped. Find the cause, and tell the venue's operators."
      - alert: TidewaterSignerSilent
        expr: min by (ledger) (tidewater_gate_signers_silent unless on (instance) tidewater_block_age_seconds > 5) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} signers of the gate of {{ $labels.ledger }} have gone silent"
          action: "`tidewater doctor` names them. With two of five silent, a vault pays no withdrawals."
      - alert: TidewaterVaultInDanger
        expr: tidewater_vault_problem{code=~"disagreement|unknown_request|vault_unsound|cannot_cancel|reserve_short"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found {{ $labels.code }} in the vault of {{ $labels.ledger }}"
          action: "Read its log, and run `tidewater vault show`. If keys may be stolen, run `tidewater vault stop`."
      - alert: TidewaterVaultServerFailing
        expr: up{job="tidewater-vault"} == 0 or tidewater_vault_round_age_seconds > 300 or max without (code) (tidewater_vault_problem)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not serving the vault of {{ $labels.ledger }}"
          action: "Read its log, and check its node and its replica. Without a guardian, nobody cancels a theft."
      - alert: TidewaterVaultStalled
        expr: max by (ledger) (tidewater_vault_cursor_age_seconds) > 3600 or max by (ledger) (tidewater_vault_slot_age_seconds) > 3600
        labels: { severity: critical }
        annotations:
          summary: "The deposits or withdrawals of {{ $labels.ledger }} have waited for an hour"
          action: "`tidewater gate show` counts the reports and signatures. Check the chain's finality, and the carrier's ether and gas price."
      - alert: TidewaterVaultGasLow
        expr: tidewater_vault_ether < 0.5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value }} ether for gas"
          action: "Send ether to its wallet."
      - alert: TidewaterBacklogGrowing
        expr: min by (ledger, peer) (tidewater_link_backlog unless on (instance) tidewater_block_age_seconds > 5) > 500000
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
      - alert: TidewaterForgedCommand
        expr: increase(tidewater_forged_commands_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refused a committed command with a bad signature"
          action: "The leader that logged it is faulty or has been broken into. Replace it, and run `tidewater audit --all-signatures` to see whether other replicas ran the command."
      - alert: TidewaterLeaderRefused
        expr: increase(tidewater_leaders_refused_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refused a leader whose clock three replicas found wrong"
          action: "Its log names the leader. Check every replica's wall clock. If those are right, that leader is faulty or has been broken into, so replace it."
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
          action: "Free space on its disk before its copy of the log fails too, or lower its --records-mib."
      - alert: TidewaterRecordsHaveGap
        expr: tidewater_record_gaps > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The observer at {{ $labels.instance }} lacks the records of some blocks"
          action: "It copies them from the other observer, so check that it reaches that one. If both lack them, they are lost, and this passes when the gap is pruned."
      - alert: TidewaterObserverSilent
        expr: max by (ledger) (tidewater_observers_following) < max by (ledger) (tidewater_observers_listed) and max by (ledger) (tidewater_observers_following) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "An observer of {{ $labels.ledger }} does not follow it"
          action: "`tidewater doctor` names it. Start it again, or replace it in the list of servers."
      - alert: TidewaterNoObserver
        expr: max by (ledger) (tidewater_observers_following) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Nothing keeps the records of {{ $labels.ledger }}"
          action: "Start an observer before tidewater_held_bytes reaches tidewater_held_bytes_max, or the records will have a gap. Trading goes on."
      - alert: TidewaterHeldLogFull
        expr: tidewater_held_bytes > tidewater_held_bytes_max / 2 or increase(tidewater_hold_failures_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot hold much more log for its observers"
          action: "Start the observer that is behind, or take it off the list. Free space on this disk, or raise its --records-mib."
      - alert: TidewaterClockAdrift
        expr: abs(tidewater_clock_offset_seconds) > 5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is far from its ledger's"
          action: "Fix its time synchronisation. A new leader starts from the median of the replicas' clocks."

  - name: tidewater-venue
    rules:
      - alert: TidewaterPricesInDoubt
        expr: min by (ledger) (tidewater_prices_in_doubt unless on (instance) tidewater_block_age_seconds > 5) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} prices are in doubt, so nothing fills or is seized at them"
          action: "`tidewater doctor` names them. Check the reporters and their sources."
      - alert: TidewaterReporterSilent
        expr: min by (ledger, reporter) (tidewater_reporter_silent unless on (instance) tidewater_block_age_seconds > 5) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The price reporter {{ $labels.reporter }} has stopped reporting"
          action: "Start its price feed again and check its source. Nothing fills once half of the reporters are silent."
      - alert: TidewaterPriceSuspect
        expr: min by (ledger, name) (tidewater_price_suspect unless on (instance) tidewater_block_age_seconds > 5) == 1
        labels: { severity: warning }
        annotations:
          summary: "The venue is holding back a jump in {{ $labels.name }}"
          action: "It is accepted after a minute. Check the price elsewhere, and if it is false, fix the reporters or halt the market."
      - alert: TidewaterVenuePaused
        expr: min by (ledger) (tidewater_paused unless on (instance) tidewater_block_age_seconds > 5) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The venue fills, releases and pays nothing"
          action: "`tidewater doctor` says why."
      - alert: TidewaterLiquidationsWaiting
        expr: min by (ledger) (tidewater_accounts_in_breach unless on (instance) tidewater_block_age_seconds > 5) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Accounts have been in breach for five minutes"
          action: "Check that prices are current, and that the books have orders."
      - alert: TidewaterBreachWave
        # A replica's count goes back while it replays, which `increase` would take for a reset.
        expr: max by (ledger) (tidewater_breaches_total) - max by (ledger) (max_over_time(tidewater_breaches_total[5m] offset 1m)) > 10 + max by (ledger) (tidewater_accounts) / 100
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} breaches in a minute"
          action: "`tidewater risk` lists who is next, and `tidewater what-if` says what a further move would cost."
      - alert: TidewaterFundFalling
        expr: max by (ledger) (tidewater_fund_value_dollars unless on (instance) tidewater_block_age_seconds > 5) / (quantile by (ledger) (0.5, max_over_time(tidewater_fund_value_dollars[1h])) > 0) < 0.8
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The insurance fund is down to {{ $value | humanizePercentage }} of its best in the last hour"
          action: "Unless the operators drew on it, look at its positions and the pools' prices, and add to it with `tidewater fund-pool`."
      - alert: TidewaterFundCapNear
        expr: min by (ledger, market) (tidewater_fund_risk_dollars / ignoring (market) group_left () (tidewater_fund_risk_cap_dollars > 0) unless on (instance) tidewater_block_age_seconds > 5) > 0.9
        labels: { severity: warning }
        annotations:
          summary: "The fund can take over little more in {{ $labels.market }}, so winners will be deleveraged"
          action: "Add to the fund with `tidewater fund-pool`, or bring makers back to the book."
      - alert: TidewaterOpenInterestCapNear
        expr: min by (ledger, market) (tidewater_open_interest / (tidewater_open_interest_cap > 0) unless on (instance) tidewater_block_age_seconds > 5) > 0.9
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.market }} is near its cap on open interest"
          action: "If `tidewater what-if` shows that the fund can bear more, raise `open_interest_cap`."
      - alert: TidewaterDeficit
        expr: min by (ledger) (tidewater_deficit_dollars unless on (instance) tidewater_block_age_seconds > 5) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "${{ $value }} of gains are not backed, so payouts are cut"
          action: "Make every link fresh, or add to the fund with `tidewater fund-pool`."
      - alert: TidewaterGainsWrittenDown
        expr: min by (ledger) (tidewater_written_down_dollars unless on (instance) tidewater_block_age_seconds > 5) > 0
        labels: { severity: warning }
        annotations:
          summary: "${{ $value }} of traders' gains has been written down"
          action: "Add to the fund with `tidewater fund-pool`. Each settlement repays what it can."
      - alert: TidewaterOutflowExhausted
        expr: max by (ledger, asset) (tidewater_outflow_available / (tidewater_outflow_limit > 0) unless on (instance) tidewater_block_age_seconds > 5) < 0.05
        labels: { severity: critical }
        annotations:
          summary: "The hour's payouts of {{ $labels.asset }} have been used up"
          action: "Find out who took them, and what collateral paid for their gains. A false issuer drains a pool this way."
      - alert: TidewaterSupplyCapNear
        expr: max by (ledger, asset) (tidewater_supply_room / (tidewater_supply_cap > 0) unless on (instance) tidewater_block_age_seconds > 5) < 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.asset }} is near its supply cap, past which locks are returned"
          action: "If its issuer is sound, raise the cap with `tidewater operator propose supply-cap`."

  - name: tidewater-standbys
    rules:
      - alert: TidewaterStandbyBehind
        expr: tidewater_standby_lag_seconds > 1 or up{job="tidewater-standby"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The standby of {{ $labels.ledger }} at {{ $labels.instance }} is down, or over a second behind"
          action: "A lost site would cost all that it lacks. Read its log, and check its clock, its disk and its bandwidth."
      - alert: TidewaterStandbyDamaged
        # Damage that is found at a start is counted before the first scrape.
        expr: increase(tidewater_standby_damaged_total[1h]) > 0 or (tidewater_standby_damaged_total > 0 unless tidewater_standby_damaged_total offset 1h)
        labels: { severity: critical }
        annotations:
          summary: "The standby of {{ $labels.ledger }} at {{ $labels.instance }} found its copy damaged"
          action: "It fetches a new copy by itself, and cannot be restored until then. Check its disk."
      - alert: TidewaterStandbyRetainsCopy
        expr: tidewater_standby_retained_copies > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The standby of {{ $labels.ledger }} at {{ $labels.instance }} keeps an old copy, which may hold blocks that the ledger lacks"
          action: "If the ledger was restored or came back from old disks, the copy has what was lost. Otherwise delete it. See the runbook's 'Run a standby'."
      - alert: TidewaterStandbyDiverged
        expr: increase(tidewater_standby_divergences_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The standby of {{ $labels.ledger }} at {{ $labels.instance }} reached another state than the replicas"
          action: "It fetches a new copy by itself. Check its memory, and that it runs the replicas' release."

  - name: tidewater-feed-servers
    rules:
      - alert: TidewaterFeedServerDegraded
        expr: up{job="tidewater-feed-server"} == 0 or tidewater_feed_server_sources < 2
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The feed server at {{ $labels.instance }} is down, or reads fewer than two replicas"
          action: "Start it, and check that the replicas list it. With no feed server, feeds fall back to followers."
      - alert: TidewaterFeedSourcesDiffer
        expr: increase(tidewater_feed_server_conflicts_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Two replicas sent the feed server at {{ $labels.instance }} different events"
          action: "`tidewater doctor` names a replica whose state differs. Subscribers were given new snapshots."

  - name: tidewater-gateways
    rules:
      - alert: TidewaterGatewayDown
        expr: up{job="tidewater-gateway"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: "Start it again. Its history loses what the observers discard meanwhile; see tidewater_history_kept_seconds."
      - alert: TidewaterUnbacked
        expr: tidewater_gateway_unbacked > 0
        labels: { severity: critical }
        annotations:
          summary: "The ledgers' signed states show that the venue counts on collateral that is not there"
          action: "Save the evidence with `tidewater backing export FILE --full`, which names the liens. Then suspend and repair that link."
      - alert: TidewaterBackingUnproven
        expr: time() - tidewater_gateway_backing_proven_seconds{form="short"} > 120
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has had no statement of backing for {{ $value | humanizeDuration }}"
          action: "`tidewater backing` says which ledger cannot be compared, and why."
      - alert: TidewaterHistoryStuck
        expr: tidewater_gateway_history_stuck == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is storing no blocks of {{ $labels.ledger }}"
          action: "`tidewater doctor --api URL` gives the cause. Check its disk first. If a ledger has just activated a version, upgrade the gateway."
      - alert: TidewaterHistoryNearLoss
        expr: tidewater_gateway_history_behind_seconds > 60 and tidewater_gateway_history_behind_seconds > on (ledger) group_left max by (ledger) (tidewater_history_kept_seconds) / 4
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind {{ $labels.ledger }}, over a quarter of what the replicas keep"
          action: "Give it a faster disk, or give the observers more room with --summaries-mib."
      - alert: TidewaterHistoryKeptBriefly
        expr: max by (ledger) (tidewater_history_kept_seconds) < 3600 and min by (ledger) (tidewater_summary_bytes / tidewater_summary_bytes_max) > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A history that is down for {{ $value | humanizeDuration }} loses blocks of {{ $labels.ledger }}"
          action: "Free space on the observers' disks, or raise their --summaries-mib."
      - alert: TidewaterHistoryGap
        expr: tidewater_gateway_history_gaps > min_over_time(tidewater_gateway_history_gaps[1d]) or time() - tidewater_gateway_history_gap_found_seconds < 86400
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has lost blocks of {{ $labels.ledger }}"
          action: "Its statements are incomplete. Serve them from another gateway, or copy that one's history."
      - alert: TidewaterHistoryDamaged
        expr: increase(tidewater_gateway_history_damaged_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The history at {{ $labels.instance }} is damaged"
          action: "Check its disk, and see the runbook's 'Restore a history'."
      - alert: TidewaterHistorySegmentMissing
        expr: tidewater_gateway_history_segments{state="missing"} > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The history at {{ $labels.instance }} lacks {{ $value }} segments that nobody dropped"
          action: "`tidewater history list` names them. See the runbook's 'Restore a history'."
      # A backup is tried every ten minutes, and sealing more often, so one failure does not fire this.
      - alert: TidewaterHistoryUpkeepFailing
        expr: increase(tidewater_gateway_history_upkeep_failures_total[15m]) > 0
        for: 16m
        labels: { severity: critical }
        annotations:
          summary: "The history at {{ $labels.instance }} keeps failing to {{ $labels.task }}"
          action: "The gateway's log gives the cause. Check its disk and that of its backup."
      # This also covers a round that hangs, one that has never succeeded, and rounds that are far apart.
      - alert: TidewaterHistoryUpkeepOverdue
        expr: time() - (tidewater_gateway_history_upkeep_due_seconds > 0) > 900
        labels: { severity: critical }
        annotations:
          summary: "Backing up or dropping the history at {{ $labels.instance }} is {{ $value | humanizeDuration }} overdue"
          action: "Check that the backup's disk is mounted and answers. If a round has failed, the gateway's log gives the cause."
      - alert: TidewaterHistoryBackupOld
        expr: time() - (tidewater_gateway_history_backup_seconds > 0) > on () group_left min(max by (ledger) (tidewater_history_kept_seconds)) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The backup of the history at {{ $labels.instance }} is {{ $value | humanizeDuration }} old, over half of what the replicas keep"
          action: "A restore from it may soon leave a gap. Check the backup's disk, or lower --history-upkeep-every."
