//! Whatever honest ledgers do, their statements verify, or say which ledger cannot be compared.

use std::collections::BTreeMap;

use certified::Valuation;
use certified::records::{BALANCES, LIENS};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_backing::{Doubt, Report, Statement, Verdict};
use wire::stream::Selection;
use wire::*;

use crate::world::{LIFE, Snapshot, VENUE, WINDOW, World, deployment, forms, trader};

const TRADERS: usize = 5;
/// A reader that is online can ask each ledger's replicas to confirm their keys.
const ALL: [LedgerId; 3] = [VENUE, LedgerId(1), LedgerId(2)];

fn report(world: &mut World) -> Report {
    world.statement_now(Selection::All).verify(&deployment()).unwrap()
}

fn doubts(report: &Report) -> Vec<Option<Doubt>> {
    report.ledgers.iter().map(|it| it.doubt).collect()
}

#[test]
fn the_full_form_adds_up_what_winners_are_owed_and_what_can_pay_them() {
    let report = report(&mut World::traded());
    let cover = report.cover.unwrap();
    // The fall costs the buyer 200. It paid 4.5 in fees, and the seller 1.5.
    assert_eq!(
        [cover.owed, cover.debts, cover.surplus],
        [198_500_000, 204_500_000, 6_000_000].map(Usd)
    );
    assert_eq!(
        (report.verdict, report.claims, report.fund_value),
        (Verdict::Backed, 4, cover.surplus)
    );
    assert_eq!(report.assets[0].backed, Amount::whole(2_000));
}

#[test]
fn a_debt_past_its_liens_is_a_deficit() {
    let mut world: World = World::new();
    for number in 0..2 {
        world.lock(0, &trader(number), 1_100 + 9_000 * number as u64, Span::seconds(20));
    }
    world.settle();
    world.trade(&trader(0), &trader(1), 100);
    world.mark = Price::whole(98);
    // No seizure gets through before the liens expire.
    (0..25).for_each(|_| world.pass(Span::seconds(1)));
    let report = world.statement_now(Selection::All).verify_knowing(&deployment(), &ALL).unwrap();
    assert_eq!((report.verdict, report.cover.unwrap().debts), (Verdict::Deficit, Usd::ZERO));
    assert_eq!(report.assets[0].credit, Usd::ZERO);
}

#[test]
fn keys_are_followed_through_rotations_before_the_peers_have_heard_of_them() {
    let mut world: World = World::traded();
    for name in ["second", "third"] {
        world.venue.rotate(name);
        world.homes[0].rotate(name);
        assert_eq!(report(&mut world).verdict, Verdict::Backed);
        world.settle();
        assert_eq!(report(&mut world).verdict, Verdict::Backed);
    }
}

#[test]
fn a_restored_ledger_signs_nothing_and_is_compared_again_once_repaired() {
    let mut world: World = World::traded();
    let backup = world.homes[0].solo.clone();
    world.lock(0, &trader(0), 700, LIFE);
    world.settle();
    world.homes[0].restore(&backup);
    assert_eq!(world.homes[0].try_to_certify().err(), Some(Refusal::AwaitingRepair));

    world.repair(0, 5);
    // The other link's handover to the repaired keys is signed in the next block.
    world.pass(Span::millis(1));
    assert_eq!(doubts(&report(&mut world)), [None, Some(Doubt::UnderRepair), None]);
    world.settle();
    let report = report(&mut world);
    assert_eq!(
        (report.verdict, report.assets[0].credited),
        (Verdict::Backed, Amount::whole(2_000))
    );
    assert!(report.ledgers[1].restored.is_some());
}

#[test]
fn a_frozen_or_missing_ledger_leaves_the_verdict_open_unless_it_is_retired() {
    let mut world: World = World::traded();
    world.venue.operate(Operation::SuspendLink { peer: LedgerId(2) });
    let frozen = report(&mut world);
    assert_eq!((frozen.verdict, frozen.ledgers[2].doubt), (Verdict::Unproven, Some(Doubt::Frozen)));

    let without_it = |world: &mut World| {
        let mut statement = world.statement_now(Selection::All);
        statement.homes[1] = None;
        statement.verify(&deployment()).unwrap().verdict
    };
    assert_eq!(without_it(&mut world), Verdict::Unproven);
    world.venue.operate(Operation::RetireLedger { ledger: LedgerId(2) });
    assert_eq!(without_it(&mut world), Verdict::Backed);
}

/// Ledger 2 is retired and hears no more, and the venue's keys then come from the other link's repair.
pub fn with_a_retired_ledger_left_behind() -> World {
    let mut world: World = World::traded();
    world.venue.operate(Operation::RetireLedger { ledger: LedgerId(2) });
    let backup = world.venue.solo.clone();
    world.venue.restore(&backup);
    world.repair(0, 5);
    world.settle();
    world
}

#[test]
fn a_retired_ledger_that_has_the_venues_old_keys_does_not_make_a_statement_a_forgery() {
    let report = report(&mut with_a_retired_ledger_left_behind());
    assert_eq!(report.verdict, Verdict::Backed);
    assert_eq!(doubts(&report), [None, None, Some(Doubt::Frozen)]);
}

#[test]
fn half_a_repair_leaves_the_verdict_open() {
    let mut world: World = World::traded();
    let half = world.homes[0].solo.plan_repair(VENUE, 5, Usd::ZERO);
    world.homes[0].operate(half);
    world.pass(Span::millis(1));
    let report = report(&mut world);
    assert_eq!(report.verdict, Verdict::Unproven);
    assert_eq!(doubts(&report), [None, Some(Doubt::UnderRepair), None]);
}

#[test]
fn remembered_keys_outdate_earlier_ones_but_not_those_of_a_link_that_was_added_since() {
    let (mut world, mut file) = (<World>::traded(), deployment());
    let founding = world.venue.certify().certified;
    world.venue.rotate("second");
    world.settle();
    let mut info = fixtures::deployment(3).ledgers.remove(3);
    info.name = "third".into();
    world.venue.operate(Operation::AddLedger { ledger: LedgerId(3), info: info.clone().into() });
    file.add_ledgers(&[AddedLedger { info, venue_keys: fixtures::key_set("second", VENUE) }]);
    let mut second = world.venue.certify().certified;
    world.venue.rotate("third");
    world.settle();
    let third = world.venue.certify().certified;
    for (home, epoch) in [(0, 5), (1, 6)] {
        world.repair(home, epoch);
        world.settle();
    }
    // Release 0.3.0 sends the added link's lineage.
    let mut latest = world.venue.certify().certified;
    let handovers = world.venue.solo.link(LedgerId(3)).outbox().handovers().to_vec();
    latest.lineage = certified::Lineage { peer: LedgerId(3), repair: vec![], handovers };
    second.lineage = certified::Lineage { handovers: vec![], ..latest.lineage.clone() };

    let [founding, second, third, latest] =
        [&founding, &second, &third, &latest].map(|it| it.verify(&file, VENUE).unwrap());
    assert!(!client::SeenKeys::of(&founding).outdate(&latest));
    assert!(!client::SeenKeys::of(&third).outdate(&latest));
    assert!(client::SeenKeys::of(&third).outdate(&second));
    assert!(client::SeenKeys::of(&latest).outdate(&founding));
}

#[test]
fn states_in_the_wrong_order_or_far_apart_prove_nothing() {
    let mut world: World = World::traded();
    let (early, venue) = (world.certify_homes(), world.venue.certify());
    let lien = world.lock(0, &trader(0), 500, LIFE);
    world.settle();
    world.venue.run(&trader(0), Action::Release { lien, amount: None }).unwrap();
    world.settle();
    let (late, later_venue) = (world.certify_homes(), world.venue.certify());
    world.pass(Span(3 * WINDOW.0));
    let last = world.certify_homes();
    for (before, venue, after, doubt) in [
        (&late, &venue, &late, Doubt::OutOfOrder),
        (&early, &later_venue, &early, Doubt::OutOfOrder),
        (&early, &later_venue, &last, Doubt::FarApart),
    ] {
        let report =
            world.statement(Selection::All, before, venue, after).verify(&deployment()).unwrap();
        assert_eq!((report.verdict, report.ledgers[1].doubt), (Verdict::Unproven, Some(doubt)));
    }
}

/// One random thing. Relays are left to chance too, so each link is dark at times.
fn act(
    world: &mut World,
    random: &mut ChaCha8Rng,
    liens: &mut Vec<(usize, LienId)>,
    is_dark: bool,
) {
    let (number, home) = (random.random_range(0..TRADERS), random.random_range(0..2));
    let (owner, lien) = liens[random.random_range(liens.len().saturating_sub(12)..liens.len())];
    let (owner, at) = (&trader(owner), lien.ledger.index() - 1);
    let (amount, asset) = (Amount::whole(random.random_range(1..30)), AssetId(home as u16));
    let life = Span::seconds(random.random_range(16..30));
    match random.random_range(0..20) {
        0..2 => liens.push((number, world.lock(home, &trader(number), 300, life))),
        2 => _ = world.homes[at].run(owner, Action::TopUp { lien, amount, life: None }),
        3 => _ = world.homes[at].run(owner, Action::Extend { lien, life }),
        4 => _ = world.venue.run(owner, Action::Release { lien, amount: Some(amount) }),
        5 => _ = world.homes[at].run(owner, Action::Release { lien, amount: None }),
        6 => _ = world.homes[home].run(&trader(number), Action::FundPool { asset, amount }),
        7 => {
            _ = world
                .venue
                .run(owner, Action::Payout { asset, value: Usd::whole(10), cut_max: Rate::ONE })
        }
        8..11 => world.trade(owner, &trader(number), random.random_range(1..25)),
        11 => world.mark = Price::whole(random.random_range(96..105)),
        12..14 => world.pass(Span::millis(random.random_range(100..900))),
        _ if is_dark && home == 0 => {}
        14..17 => world.relay_from(home),
        lane => world.relay_to(home, lane % 2),
    }
}

/// Requires that the records of `owner` say what the ledgers' own views do.
fn compare_with_views(world: &World, venue: &Snapshot, homes: &[Snapshot; 2], owner: Key) {
    let (deployment, proof) = (deployment(), venue.proof(Selection::Owner(owner)));
    let state = proof.certified.verify(&deployment, VENUE).unwrap();
    let valuation = Valuation::of(state.state(), deployment.protocol).unwrap();
    let proven = valuation.account(&state.records(&proof.trees, Some(&owner)).unwrap()).unwrap();
    let view = world.venue.solo.ledger.query(&Query::Account { account: owner });
    let Ok(View::Account(mut view)) = view else { panic!("no account") };
    view.positions.iter_mut().for_each(|it| it.liquidation_price = None);
    assert_eq!(
        (&proven.positions, &proven.claims, &proven.seizures),
        (&view.positions, &view.claims, &view.seizures)
    );
    assert_eq!(proven.margin, Margin { initial: Usd::ZERO, free: Usd::ZERO, ..view.margin });

    for (home, snapshot) in world.homes.iter().zip(homes) {
        let (id, proof) = (home.solo.id(), snapshot.proof(Selection::Owner(owner)));
        let records = proof
            .certified
            .verify(&deployment, id)
            .unwrap()
            .records(&proof.trees, Some(&owner))
            .unwrap();
        let mut liens = Vec::from_iter(records[LIENS].iter().map(|it| it.lien(id).unwrap()));
        liens.sort_by_key(|it| it.id);
        let balances = records[BALANCES].iter().map(|it| it.balance().unwrap()).collect();
        let proven = View::Holdings(Holdings { balances, liens, keepers: vec![] });
        assert_eq!(home.solo.ledger.query(&Query::Holdings { owner }), Ok(proven));
    }
}

#[test]
fn every_bracket_of_a_random_history_verifies_and_its_records_are_the_views() {
    let mut seen = BTreeMap::<&str, usize>::new();
    for seed in 0..6 {
        // The last two begin on version 5, and each ledger activates the next at its own time.
        let first = if seed < 4 { Version::CURRENT } else { Version::V5 };
        let (mut random, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::on(first));
        let mut liens = vec![(0, world.lock(0, &trader(0), 5_000, LIFE))];
        let mut past = vec![];
        for step in 0..150 {
            match (seed % 2, step) {
                (0, 30) | (1, 90) => world.venue.solo.version = Version::CURRENT,
                (_, 45) => world.homes[0].solo.version = Version::CURRENT,
                (_, 120) => world.homes[1].solo.version = Version::CURRENT,
                _ => {}
            }
            (0..8)
                .for_each(|_| act(&mut world, &mut random, &mut liens, (60..110).contains(&step)));
            let (venue, homes) = (world.venue.certify(), world.certify_homes());
            compare_with_views(&world, &venue, &homes, trader(step % (TRADERS + 1)).public());
            past.push((venue, homes));
            let middle = step.saturating_sub(random.random_range(0..3));
            let (before, venue) =
                (&past[middle.saturating_sub(random.random_range(0..4))].1, &past[middle].0);
            let statement = world.statement(
                forms()[step % 4 / 2 * 2 + usize::from(step % 4 == 1)],
                before,
                venue,
                &past[step].1,
            );
            let report = statement.verify_knowing(&deployment(), &ALL).unwrap();
            let offline = statement.verify(&deployment()).unwrap();
            let says_why = doubts(&offline).contains(&Some(Doubt::KeysUnconfirmed));
            assert!(
                offline.verdict == report.verdict
                    || offline.verdict == Verdict::Unproven && says_why
            );
            assert!(report.verdict <= Verdict::Deficit, "seed {seed}, step {step}: {report:#?}");
            assert!(report.assets.iter().all(|it| it.backed == it.credited));

            let totals = venue.certified.state.venue_totals().unwrap();
            let messages =
                statement.homes.iter().flatten().flat_map(|it| it.messages.iter().flatten());
            for message in messages.map(|it| it.message().unwrap()) {
                let kind = match message {
                    Message::Locked { .. } => "locks",
                    Message::Drop { .. } => "drops",
                    Message::Seize { .. } => "seizures",
                    Message::Payout { .. } => "payouts",
                    Message::SeizureResult { executed: false, .. } => "late seizures",
                    _ => continue,
                };
                *seen.entry(kind).or_default() += 1;
            }
            if totals.markets[0].funding_index != FinePrice(0) {
                *seen.entry("funding").or_default() += 1;
            }
        }
    }
    assert_eq!(seen.len(), 6, "{seen:?}");
}

#[test]
fn no_choice_of_honest_states_is_called_unbacked_across_repairs_and_rotations() {
    let mut compared = 0;
    for seed in 0..3 {
        let (mut random, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new());
        let mut liens = vec![(0, world.lock(0, &trader(0), 5_000, LIFE))];
        let (mut past, mut backup) = (vec![], world.homes[0].solo.clone());
        for step in 0..120 {
            (0..8).for_each(|_| act(&mut world, &mut random, &mut liens, false));
            match step % 40 {
                10 => backup = world.homes[0].solo.clone(),
                20 => {
                    if seed > 0 {
                        world.homes[0].restore(&backup);
                    }
                    world.repair(0, step / 20 * 5);
                    world.reopen(0);
                }
                35 => world.homes[1].rotate(&format!("step {step}")),
                _ => {}
            }
            let [first, second] = world.homes.each_mut().map(|it| it.try_to_certify());
            let (Ok(venue), Ok(first), Ok(second)) = (world.venue.try_to_certify(), first, second)
            else {
                continue;
            };
            past.push((venue, [first, second]));
            for records in forms() {
                let mut back =
                    |most| &past[past.len() - 1 - random.random_range(0..most) % past.len()];
                let (before, venue, after) = (&back(20).1, &back(6).0, &back(3).1);
                let statement = world.statement(records, before, venue, after);
                match statement.verify_knowing(&deployment(), &ALL) {
                    Ok(report) => {
                        assert!(report.verdict < Verdict::Unbacked, "{seed}, {step}: {report:#?}");
                        compared += usize::from(report.verdict < Verdict::Unproven);
                    }
                    Err(certified::Fault::RetiredKeys { .. }) => {}
                    Err(fault) => panic!("seed {seed}, step {step}: {fault}"),
                }
            }
        }
    }
    assert!(compared > 200, "{compared}");
}

/// Ledger 2 is retired, and its pool has the loss that a winner is owed.
pub fn with_a_retired_pool() -> World {
    let mut world: World = World::new();
    let lien = world.lock(1, &trader(0), 2_000, LIFE);
    world.lock(0, &trader(1), 2_000, LIFE);
    world.settle();
    world.trade(&trader(0), &trader(1), 100);
    world.mark = Price::whole(98);
    world.settle();
    world.trade(&trader(1), &trader(0), 100);
    world.venue.run(&trader(0), Action::PayDebt { lien, value: None }).unwrap();
    world.venue.operate(Operation::RetireLedger { ledger: LedgerId(2) });
    world.settle();
    world
}

#[test]
fn a_retired_ledger_that_is_down_leaves_the_verdict_open_if_winners_need_its_pool() {
    let mut world = with_a_retired_pool();
    for records in [Selection::All, Selection::None] {
        let mut statement = world.statement_now(records);
        assert_eq!(statement.verify(&deployment()).unwrap().verdict, Verdict::Backed);
        statement.homes[1] = None;
        assert_eq!(statement.verify(&deployment()).unwrap().verdict, Verdict::Unproven);
    }
}

/// A debt rests on a halted mark, and its lien has passed its expiry and not its end.
pub fn with_a_lien_in_overtime() -> Statement {
    let mut world: World =
        World::found(Version::CURRENT, &Deployment { overtime: None, ..deployment() });
    world.lock(0, &trader(0), 2_000, Span::seconds(20));
    let expiry = world.homes[0].solo.now.height.plus(200);
    world.lock(1, &trader(1), 2_000, LIFE);
    world.settle();
    world.trade(&trader(0), &trader(1), 100);
    world.mark = Price::whole(98);
    world.settle();
    world.venue.operate(Operation::HaltAll);
    while world.homes[0].solo.now.height <= expiry {
        world.settle();
    }
    world.statement_now(Selection::All)
}

#[test]
fn a_lien_in_overtime_still_covers_a_debt() {
    let report = with_a_lien_in_overtime().verify(&deployment()).unwrap();
    assert_eq!((report.verdict, report.cover.unwrap().debts), (Verdict::Backed, Usd(204_500_000)));
}
