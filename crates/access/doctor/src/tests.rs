//! Each kind of trouble, from facts that are healthy but for one thing.

use super::*;

const HOME: usize = 1;

fn unminted(asset: &Asset) -> Supply {
    let [minted, free, locked, pool] = [Amount::ZERO; 4];
    Supply { asset: asset.clone(), minted, free, locked, pool }
}

/// Two observers that say `status`, and that every replica lists.
fn observed(ledger: LedgerId, status: ReplicaStatus) -> ServerFacts {
    let observers = Vec::from_iter((0..2).map(|it| fixtures::observer(ledger, it).1));
    let server = |info| Server {
        role: ServerRole::Observer,
        info,
        status: Ok(status.clone()),
        coverage: Some(Coverage::new(0, vec![(0, 90)], 90)),
    };
    let servers = observers.iter().cloned().map(server).collect();
    let list = LedgerServers { observers, feed_servers: vec![] };
    ServerFacts { servers, lists: vec![Some(list); KEYS] }
}

fn healthy() -> Facts {
    let deployment = fixtures::deployment(1);
    let ledger = |id: LedgerId| {
        let info = &deployment.ledgers[id.index()];
        let status = |seat| ReplicaStatus {
            ledger: id,
            replica: ReplicaId(seat),
            role: if seat == 0 { Role::Leader } else { Role::Follower },
            term: 1,
            leader: Some(ReplicaId(0)),
            executed: BlockInfo { stamp: Stamp(60_000_000), ..BlockInfo::default() },
            waiting_for: vec![],
            lacks_link_key: false,
            lost_data: false,
            damaged_files: vec![],
        };
        let link = |peer| {
            let view = link::Link::new(&deployment, id, peer).view(&BlockInfo::default());
            LinkView { bound: view.bound.map(|bound| Bound { fresh: true, ..bound }), ..view }
        };
        let links = deployment.peers_of(id).map(link).collect();
        let view = LedgerView {
            added: vec![],
            replicas: info.replicas.clone(),
            operators: info.operators,
            links,
            protocol: deployment.protocol,
            restores: vec![],
        };
        LedgerFacts {
            versions: VersionSurvey { active: Some(4), supported: vec![Some(4); 5] },
            name: info.name.clone(),
            servers: observed(id, status(1)),
            replicas: (0..5).map(|seat| Ok(status(seat))).collect(),
            view: Some(Box::new(view)),
            statement: None,
            reporters: vec![],
            shortfalls: ShortfallPage::default(),
            reopening: None,
            gate: None,
            unreturned: vec![],
            link_keys: Some(Box::default()),
            clock_error: Some(Span::millis(100)),
            supplies: (id != LedgerId::VENUE)
                .then(|| deployment.assets.iter().map(unminted).collect()),
        }
    };
    let listed =
        |asset: &Asset| ListedAsset { asset: asset.clone(), price: None, fresh: true, doubt: None };
    let assets = deployment.assets.iter().map(listed).collect();
    Facts {
        only: None,
        ledgers: deployment.ledger_ids().map(ledger).collect(),
        listings: Some(Listings {
            next_settlement: Stamp(0),
            markets: vec![],
            assets,
            terms: deployment.venue.clone(),
            fee_tiers: vec![],
            fund_total_cap: Rate::ONE,
        }),
        risk: Some(Box::new(Risk {
            accounts: 0,
            positions: 0,
            open_orders: 0,
            in_breach: 0,
            breaches: 0,
            seizures: 0,
            late_seizures: 0,
            fund_balance: Usd::ZERO,
            fund_value: Usd::ZERO,
            deficit: Usd::ZERO,
            pause: None,
            written_down: Usd::ZERO,
            assets: vec![],
        })),
        deployment: Arc::new(deployment),
    }
}

#[track_caller]
fn check(spoil: impl FnOnce(&mut Facts), expected: &[&str]) {
    let mut facts = healthy();
    spoil(&mut facts);
    let findings = facts.diagnose();
    assert_eq!(findings.iter().map(|finding| finding.code).collect::<Vec<_>>(), expected);
    assert!(findings.iter().all(|finding| !finding.fix.is_empty()));
}

fn replica(facts: &mut Facts, seat: usize) -> &mut ReplicaStatus {
    facts.ledgers[HOME].replicas[seat].as_mut().unwrap()
}

fn view(facts: &mut Facts, ledger: usize) -> &mut LedgerView {
    facts.ledgers[ledger].view.as_mut().unwrap()
}

fn stop(facts: &mut Facts, count: usize) {
    facts.ledgers[HOME].replicas[5 - count..].fill(Err("connection refused".into()));
    facts.ledgers[HOME].view.take_if(|_| count > 2);
}

#[test]
fn a_healthy_deployment_has_no_findings() {
    check(|_| (), &[]);
}

#[test]
fn each_replica_that_is_lost_makes_it_worse() {
    let down = "replica_down";
    check(|facts| stop(facts, 1), &[down]);
    check(|facts| stop(facts, 2), &["no_spare_replica", down, down]);
    check(|facts| stop(facts, 3), &["no_leader", down, down, down]);
    check(|facts| stop(facts, 5), &["ledger_unreachable"]);
}

#[test]
fn a_replica_that_answers_may_still_be_in_trouble() {
    check(|facts| replica(facts, 2).role = Role::Diverged, &["replica_diverged"]);
    check(|facts| replica(facts, 2).role = Role::CatchingUp, &["replica_rejoining"]);
    let stall = |facts: &mut Facts| {
        let status = replica(facts, 2);
        status.waiting_for = vec![status.replica];
    };
    check(stall, &["replica_disk_stalled"]);
    check(|facts| replica(facts, 2).role = Role::Candidate, &["replica_cut_off"]);
    check(|facts| replica(facts, 2).executed.stamp = Stamp(57_000_000), &["replica_lagging"]);
    check(|facts| facts.ledgers[HOME].clock_error = Some(Span::seconds(4)), &["clock_skew"]);
    check(|facts| view(facts, HOME).replicas[0].identity = Key::FUND, &["deployment_outdated"]);
    check(|facts| view(facts, HOME).replicas[0].generation = 1, &[]);
}

#[test]
fn the_override_is_suggested_only_when_there_is_no_leader() {
    let doubt = |facts: &mut Facts| {
        (replica(facts, 2).role, replica(facts, 2).waiting_for) =
            (Role::InDoubt, vec![ReplicaId(4)]);
    };
    check(doubt, &["replica_rejoining"]);
    let leaderless = |facts: &mut Facts| {
        doubt(facts);
        facts.ledgers[HOME].view = None;
    };
    check(leaderless, &["no_leader", "replica_waiting"]);
}

#[test]
fn links_prices_listings_and_the_fund_are_checked() {
    check(|facts| view(facts, 0).links[0].bound = Some(Bound::default()), &["link_stale"]);
    check(|facts| view(facts, HOME).links[0].outbound[0].sent = 1_000_000, &["link_backlog"]);
    check(
        |facts| facts.listings.as_mut().unwrap().assets[0].doubt = Some(Doubt::Old),
        &["prices_stale"],
    );
    check(|facts| facts.ledgers[HOME].supplies = Some(vec![]), &["asset_half_listed"]);
    check(|facts| facts.risk.as_mut().unwrap().deficit = Usd(1), &["deficit"]);
    check(|facts| facts.risk.as_mut().unwrap().fund_value = Usd(-1), &["fund_negative"]);
}

#[test]
fn three_lost_disks_call_for_a_restore() {
    let mut facts = healthy();
    facts.ledgers[HOME].view = None;
    for seat in 0..3 {
        (replica(&mut facts, seat).role, replica(&mut facts, seat).lost_data) =
            (Role::InDoubt, true);
    }
    replica(&mut facts, 0).damaged_files = vec!["damaged-log-7".into()];
    let Finding { problem, fix, .. } = facts.diagnose().swap_remove(1);
    assert!(problem.ends_with("3 of the five have lost data; it has set aside damaged-log-7"));
    assert!(fix.contains("operator restore"), "{fix}");
}

#[test]
fn a_message_that_has_waited_long_on_either_side_is_stuck() {
    for (ledger, lane) in [(0, 1), (HOME, 0)] {
        for (age, expected) in [(10_000, &[][..]), (10_001, &["link_stuck"])] {
            let age = Some(Span::millis(age));
            check(|facts| view(facts, ledger).links[0].outbound[lane].oldest_age = age, expected);
        }
    }
}

#[test]
fn a_freeze_and_each_end_of_a_repair_are_reported() {
    let freeze = Some(Freeze { cause: FreezeCause::Suspended, evidence: None });
    check(|facts| view(facts, HOME).links[0].frozen = freeze, &["link_frozen"]);
    check(|facts| view(facts, 0).links[0].restating = true, &["repair_unfinished"]);
    let shortfall = Shortfall { account: Key([7; 32]), value: Usd::whole(5) };
    check(|facts| facts.ledgers[0].shortfalls.unrepaired.push(LedgerId(1)), &["repair_shortfalls"]);
    check(|facts| facts.ledgers[0].shortfalls.shortfalls.push(shortfall), &["repair_shortfalls"]);
    for (agreed, applied, cash_moved, hours_ago, expected) in [
        (true, true, Usd(5), 0, &[][..]),
        (false, true, Usd(5), 23, &["repair_differences"]),
        (false, true, Usd(5), 24, &[]),
        (false, false, Usd(10), 24, &["repair_past_limit"]),
        (false, false, Usd(5), 24, &["repair_unpriced"]),
    ] {
        let (stamp, height, cash_max) = (Stamp(0), Height(0), Usd(9));
        let value =
            Statement { stamp, height, agreed, applied, cash_moved, cash_max, differences: 1 };
        let at = BlockInfo { stamp: stamp.after(Span::hours(hours_ago)), ..BlockInfo::default() };
        check(|facts| facts.ledgers[HOME].statement = Some(At { at, value }), expected);
    }
}

#[test]
fn each_guard_of_the_venues_is_reported_while_it_acts() {
    let suspect = Some(Doubt::Suspect { reported: Price::whole(7) });
    check(|facts| facts.listings.as_mut().unwrap().assets[0].doubt = suspect, &["price_suspect"]);
    check(|facts| facts.risk.as_mut().unwrap().pause = Some(Pause::Sweep), &["venue_paused"]);
    check(|facts| facts.risk.as_mut().unwrap().written_down = Usd(1), &["written_down"]);
    for (room, outflow, expected) in
        [(1, 5, &[][..]), (0, 5, &["supply_cap_reached"]), (1, 4, &["outflow_exhausted"])]
    {
        let asset = AssetRisk {
            asset: AssetId(0),
            claimed: Amount::ZERO,
            credit: Usd::ZERO,
            pool: Amount::ZERO,
            seizures_in_flight: Amount::ZERO,
            expiries: vec![],
            supply_cap: Amount(100),
            room: Amount(room),
            deposits_waiting: Amount::ZERO,
            outflow_limit: Amount(100),
            outflow_available: Amount(outflow),
        };
        check(|facts| facts.risk.as_mut().unwrap().assets = vec![asset], expected);
    }
}

#[test]
fn a_replica_may_stop_only_while_the_other_four_are_in_good_order() {
    let mut facts = healthy();
    stop(&mut facts, 1);
    assert_eq!(blockers_to_stopping(&facts.ledgers[HOME], ReplicaId(4)), [""; 0]);
    assert_eq!(blockers_to_stopping(&facts.ledgers[HOME], ReplicaId(0)).len(), 1);
}

#[test]
fn a_retired_ledgers_link_matters_until_nothing_is_left_there() {
    let frozen = |facts: &mut Facts| {
        let link = &mut view(facts, 0).links[0];
        link.retired = true;
        link.frozen = Some(Freeze { cause: FreezeCause::Peer, evidence: None });
    };
    check(frozen, &[]);
    let waiting = |facts: &mut Facts| {
        frozen(facts);
        view(facts, 0).links[0].outbound[0].sent = 1;
    };
    check(waiting, &["link_frozen", "retirement_unfinished"]);
}

#[test]
fn a_retirement_is_unfinished_while_a_frozen_link_keeps_units_from_their_owners() {
    for (end, locked, pool) in [(0, 300, 0), (HOME, 300, 0), (0, 0, 300)] {
        let spoil = |facts: &mut Facts| {
            view(facts, 0).links[0].retired = true;
            view(facts, end).links[0].frozen =
                Some(Freeze { cause: FreezeCause::Suspended, evidence: None });
            let supply = &mut facts.ledgers[HOME].supplies.as_mut().unwrap()[0];
            (supply.locked, supply.pool) = (Amount::whole(locked), Amount::whole(pool));
        };
        check(spoil, &["link_frozen", "retirement_unfinished"]);
    }
}

#[test]
fn a_gone_ledgers_link_is_named_while_it_keeps_a_restored_venue_paused() {
    let freeze = |cause| Some(Freeze { cause, evidence: None });
    for frozen in [freeze(FreezeCause::Restored), freeze(FreezeCause::PastLimit), None] {
        let mut facts = healthy();
        stop(&mut facts, 5);
        let link = &mut view(&mut facts, 0).links[0];
        (link.retired, link.restating, link.frozen) = (true, frozen.is_none(), frozen);
        let fixes = Vec::from_iter(facts.diagnose().into_iter().map(|it| it.fix));
        assert!(matches!(&fixes[..], [fix] if fix.contains("`suspend-link ledger1`")), "{fixes:?}");
    }
}

#[test]
fn units_that_a_frozen_link_keeps_are_named_while_their_retired_ledger_is_silent() {
    let mut facts = healthy();
    stop(&mut facts, 5);
    facts.ledgers[HOME].supplies = None;
    let link = &mut view(&mut facts, 0).links[0];
    (link.retired, link.frozen) =
        (true, Some(Freeze { cause: FreezeCause::Suspended, evidence: None }));
    assert_eq!(facts.diagnose(), []);
    let (ledger, asset, amount) = (LedgerId(1), AssetId(0), Amount::whole(300));
    facts.ledgers[0].unreturned.push(Unreturned { ledger, asset, amount });
    assert!(facts.diagnose().iter().any(|it| it.problem.contains("300 ASSET1 locked there")));
}

#[test]
fn a_closed_ledger_is_named_with_the_steps_that_are_left() {
    let fix = |ledger: usize, unrepaired: Vec<LedgerId>, needs_activation| {
        let mut facts = healthy();
        facts.risk.as_mut().unwrap().pause = (ledger == 0).then_some(Pause::Restored);
        facts.ledgers[ledger].reopening = Some(Reopening {
            not_before: Stamp(0),
            unrepaired,
            needs_activation,
            awaits_gate: false,
        });
        let [Finding { code: "ledger_closed", fix, .. }] = &facts.diagnose()[..] else { panic!() };
        fix.clone()
    };
    assert!(fix(HOME, vec![], false).starts_with("have its operators propose `reopen-ledger`"));
    assert!(fix(HOME, vec![LedgerId::VENUE], false).contains("`gate` again if it had one"));
    let all = "up to 6, then repair the link with ledger1, then propose `reopen-ledger`";
    assert!(fix(0, vec![LedgerId(1)], true).contains(all));
}

#[test]
fn a_closed_venues_old_price_is_an_error_only_if_its_feeds_need_starting() {
    let (price, stale) = (Some(Price::whole(1)), &["venue_paused", "prices_stale"][..]);
    for (price, silent, expected) in
        [(price, false, &stale[..1]), (price, true, stale), (None, false, stale)]
    {
        let mut facts = healthy();
        facts.risk.as_mut().unwrap().pause = Some(Pause::Restored);
        facts.ledgers[0].reporters =
            vec![ListedReporter { key: Key([1; 32]), reported_at: None, silent }];
        let asset = &mut facts.listings.as_mut().unwrap().assets[0];
        (asset.price, asset.doubt) = (price, Some(Doubt::Old));
        let mut codes = Vec::from_iter(facts.diagnose().iter().map(|it| it.code));
        codes.sort_by_key(|it| *it == "prices_stale");
        assert_eq!(codes, expected);
    }
}

#[test]
fn the_wait_for_a_slow_ledgers_next_block_is_no_clock_error() {
    let at = |seconds| Stamp(0).after(Span::seconds(seconds));
    let errors = [96, 100, 109, 114].map(|now| clock_error(at(100), Span::seconds(10), at(now)));
    assert_eq!(errors, [4, 0, 0, 4].map(Span::seconds));
}

#[test]
fn a_link_that_is_silent_after_a_restore_needs_no_key() {
    let mut venue = healthy().ledgers.remove(0);
    assert_eq!(venue.signing_links().count(), 1);
    venue.link_keys = Some(Box::new(LinkKeys { silent: vec![LedgerId(1)], ..LinkKeys::default() }));
    assert_eq!(venue.signing_links().count(), 0);
}

#[test]
fn a_number_that_names_something_else_at_the_venue_is_an_error() {
    let rename =
        |facts: &mut Facts| facts.listings.as_mut().unwrap().assets[0].asset.name = "LEAD".into();
    check(rename, &["deployment_outdated"]);
}

#[test]
fn the_override_is_not_suggested_against_a_replica_that_runs() {
    let mut facts = healthy();
    (replica(&mut facts, 0).role, replica(&mut facts, 0).waiting_for) =
        (Role::InDoubt, vec![ReplicaId(4)]);
    facts.ledgers[HOME].view = None;
    let suggests_it = |facts: &Facts| facts.diagnose()[1].fix.contains("operator override");
    assert!(!suggests_it(&facts) && facts.diagnose()[1].fix.contains("deployment file"));
    stop(&mut facts, 1);
    assert!(suggests_it(&facts));
}

#[test]
fn an_old_replica_holds_up_an_activation_and_is_an_error_after_it() {
    let upgrade = |active, last| {
        let supported = [4, 4, 4, 4, last].map(Some).into();
        move |facts: &mut Facts| facts.ledgers[HOME].versions = VersionSurvey { active, supported }
    };
    check(upgrade(Some(3), 3), &["upgrade_unfinished"]);
    check(upgrade(Some(3), 4), &["upgrade_unfinished"]);
    check(upgrade(Some(4), 3), &["replica_not_upgraded"]);
}

#[test]
fn open_links_with_different_keys_are_found() {
    let add_link = |facts: &mut Facts, frozen| {
        let links = &mut view(facts, 0).links;
        let own_keys = fixtures::key_set("other", LedgerId::VENUE);
        links.push(LinkView { own_keys, frozen, ..links[0].clone() });
    };
    check(|facts| add_link(facts, None), &["link_keys_differ"]);
    check(
        |facts| add_link(facts, Some(Freeze { cause: FreezeCause::Suspended, evidence: None })),
        &[],
    );
}

#[test]
fn a_silent_reporter_is_named_and_is_an_error_once_none_is_spare() {
    let (warning, error) = (Some(Severity::Warning), Some(Severity::Error));
    for (count, silent, expected) in
        [(3, 0, None), (3, 1, error), (5, 1, warning), (5, 2, error), (3, 2, None)]
    {
        let mut facts = healthy();
        let list =
            |it| ListedReporter { key: Key([it; 32]), reported_at: None, silent: it < silent };
        facts.ledgers[0].reporters = (0..count).map(list).collect();
        let finding = facts.diagnose().pop();
        assert_eq!(finding.as_ref().map(|it| it.severity), expected);
        let is_named =
            |it| finding.iter().any(|found| found.problem.contains(&Key([it; 32]).to_string()));
        assert!((0..count).all(|it| is_named(it) == (expected.is_some() && it < silent)));
    }
}

#[test]
fn winners_bear_what_the_fund_leaves_of_a_supply_cap() {
    for (fund, expected) in [(-5, Some(200)), (150, Some(50)), (200, None)] {
        let mut facts = healthy();
        facts.listings.as_mut().unwrap().assets[0].price = Some(Price::whole(2));
        let risk = facts.risk.as_mut().unwrap();
        risk.assets = vec![AssetRisk { supply_cap: Amount::whole(100), ..AssetRisk::default() }];
        risk.fund_value = Usd::whole(fund);
        assert_eq!(
            facts.uncovered_caps().pop().map(|it| it.winners_bear),
            expected.map(Usd::whole)
        );
    }
}

#[test]
fn observers_that_are_down_behind_incomplete_or_on_one_machine_are_reported() {
    fn observers(facts: &mut Facts) -> &mut Vec<Server> {
        &mut facts.ledgers[HOME].servers.servers
    }
    let stop = |it: &mut Server| it.status = Err("refused".into());
    check(|it| stop(&mut observers(it)[0]), &["observer_down"]);
    let down = ["no_observer", "observer_down", "observer_down"];
    check(|it| observers(it).iter_mut().for_each(stop), &down);
    let rewind = |it: &mut Server| it.status.as_mut().unwrap().executed.stamp = Stamp(0);
    check(|it| rewind(&mut observers(it)[1]), &["observer_lagging"]);
    let begin_late = |expired| Some(Coverage::new(expired, vec![(40, 90)], 90));
    check(|it| observers(it)[0].coverage = begin_late(40), &[]);
    check(|it| observers(it)[0].coverage = begin_late(0), &["record_gap"]);
    let failing = || Coverage { is_failing: true, ..Coverage::new(0, vec![(0, 80)], 90) };
    check(|it| observers(it)[0].coverage = Some(failing()), &["records_failing"]);
    let tear = |it: &mut Server| it.coverage = Some(Coverage::new(0, vec![(0, 10), (20, 90)], 90));
    check(|it| tear(&mut observers(it)[1]), &["record_gap"]);
    check(|it| observers(it).iter_mut().for_each(tear), &["record_gap", "record_gap"]);
    check(|it| observers(it).truncate(1), &["no_spare_observer"]);
    let huddle = |it: &mut Server| it.info.client_address = "one:1".into();
    check(|it| observers(it).iter_mut().for_each(huddle), &["no_spare_observer"]);
    let forget = |it: &mut Facts| it.ledgers[HOME].servers.lists[3] = Some(Default::default());
    check(forget, &["server_lists_differ"]);
    // No replica has given its list.
    check(|it| it.ledgers[HOME].servers = ServerFacts::default(), &[]);
}

#[test]
fn a_gates_signer_is_silent_once_another_was_heard_long_after_it() {
    for (gap, expected) in [(GATE_SILENCE.0, None), (GATE_SILENCE.0 + 1, Some("signer_silent"))] {
        let heard = [(1, 0), (2, gap)];
        let heard = heard.map(|(it, at)| GateSigner { signer: Key([it; 32]), heard_at: Stamp(at) });
        let (signers, assets, mark, votes, books, slots, calls) = Default::default();
        let (phase, restore) = (GatePhase::Open, Stamp(0));
        let mut facts = healthy();
        facts.ledgers[1].gate = Some(Box::new(GateView {
            terms: GateTerms {
                signers,
                threshold: 2,
                window: 1,
                first_slot: 0,
                assets,
                fees_to: None,
            },
            progress: GateProgress { phase, restore, cursor: 0, mark, next_slot: 0, deposits: 0 },
            votes,
            books,
            slots,
            calls,
            digest: Hash([0; 32]),
            heard: heard.into(),
        }));
        let finding = facts.diagnose().pop();
        assert_eq!(finding.as_ref().map(|it| it.code), expected);
        assert!(finding.is_none_or(|it| it.problem.ends_with(&heard[0].signer.to_string())));

        // Once the gate has begun to read, all can be silent together.
        let gate = facts.ledgers[1].gate.as_mut().unwrap();
        (gate.progress.cursor, gate.heard[1].heard_at) = (1, Stamp(0));
        facts.ledgers[1]
            .replicas
            .iter_mut()
            .flatten()
            .for_each(|it| it.executed.stamp = Stamp(gap));
        for server in &mut facts.ledgers[1].servers.servers {
            server.status.as_mut().unwrap().executed.stamp = Stamp(gap);
        }
        let silent = facts.diagnose().into_iter().find(|it| it.code == "signer_silent");
        assert_eq!(silent.map(|it| it.code), expected);
        facts.ledgers[1].gate.as_mut().unwrap().progress.phase = GatePhase::Reading;
        let codes = Vec::from_iter(facts.diagnose().into_iter().map(|it| it.code));
        assert_eq!(codes, Vec::from_iter(["gate_recovering"].into_iter().chain(expected)));
    }
}
