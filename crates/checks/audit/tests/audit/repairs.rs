//! The audit through a restore and a repair: it lists each loss, accuses nothing sound, and
//! catches a false statement or correction.

use tidewater_audit::{Check, Loss, Observation, Report};
use wire::*;

use crate::tape::{Tape, audit, change};
use crate::world::*;

pub const NO_LIMIT: Usd = Usd::whole(1_000_000);

/// The reports of an audit from founding, and of one that followed all along.
pub fn reports(world: &World) -> [Report; 2] {
    [world.tape.audit(), audit(&world.tape.deployment, world.as_followed())]
}

fn differences(report: &Report) -> Vec<Difference> {
    report.losses.iter().map(|Loss { difference, .. }| *difference).collect()
}

/// The first ledger has been restored from a backup that lacks 25 locks.
fn with_lost_liens() -> (World, Vec<LienId>) {
    let mut world = World::found(Span::hours(1));
    world.lock(&trader("owner"), DOLLARS, 1_000, Span::hours(1));
    let backup = world.back_up(FIRST);
    let lost =
        (0..25).map(|_| world.lock(&trader("owner"), DOLLARS, 100, Span::hours(1))).collect();
    world.pass(3);
    world.restore(&backup);
    (world, lost)
}

/// The venue has been restored from a backup that lacks a seizure of 804.5 and a payout of 300.
fn with_a_forgotten_payout() -> World {
    let mut world = World::found(Span::hours(1));
    let [loser, winner] = ["loser", "winner"].map(trader);
    world.lock(&loser, DOLLARS, 1_100, Span::hours(1));
    world.lock(&winner, COINS, 1_000, Span::hours(1));
    world.pass(2);
    let backup = world.back_up(VENUE);
    world.trade(&loser, &winner, 100);
    world.marks[0] = Price::whole(92);
    world.pass(5);
    let payout = Action::Payout { asset: DOLLARS, value: Usd::whole(300), cut_max: Rate::ZERO };
    world.run(VENUE, &winner, payout).unwrap();
    world.pass(2);
    world.restore(&backup);
    [FIRST, SECOND].into_iter().for_each(|ledger| world.repair(ledger, NO_LIMIT));
    world
}

#[test]
fn a_claim_that_seemed_expired_is_cut_to_its_lien_when_a_repair_shows_that_it_was_extended() {
    let short_window = |it: &mut Deployment| it.protocol.seizure_window = Span::seconds(5);
    let mut world = World::found_with(Version::CURRENT, short_window);
    let (owner, protocol) = (trader("owner"), world.tape.deployment.protocol);
    let life = Span(3 * protocol.seizure_window.0);
    let lien = world.lock(&owner, DOLLARS, 1_000, life);
    world.pass(2);
    let backup = world.back_up(VENUE);
    world.run(FIRST, &owner, Action::Extend { lien, life: Span::hours(24) }).unwrap();
    world.run(VENUE, &owner, Action::Release { lien, amount: Some(Amount::whole(400)) }).unwrap();
    world.pass(3);
    world.restore(&backup);
    world.pass(protocol.heights_ceil(life) as usize);
    [FIRST, SECOND].into_iter().for_each(|ledger| world.repair(ledger, NO_LIMIT));
    for report in reports(&world) {
        let cuts = Vec::from_iter(differences(&report).iter().map(|it| (it.booked, it.stated)));
        assert_eq!(cuts, [(Amount::whole(1_000), Amount::whole(600))]);
        assert_eq!(report.violations, []);
    }
}

#[test]
fn a_lost_top_up_that_a_later_one_hides_is_a_loss() {
    let (mut world, owner) = (World::found(Span::hours(1)), trader("owner"));
    let lien = world.lock(&owner, DOLLARS, 1_000, Span::hours(1));
    world.mint(DOLLARS, &owner, 500);
    let top_up = Action::TopUp { lien, amount: Amount::whole(500), life: None };
    let backup = world.back_up(FIRST);
    world.run(FIRST, &owner, top_up.clone()).unwrap();
    world.pass(3);
    world.restore(&backup);
    world.outlast_old_commands();
    world.run(FIRST, &owner, top_up).unwrap();
    world.repair(FIRST, NO_LIMIT);
    for report in reports(&world) {
        let lost = Vec::from_iter(differences(&report).iter().map(|it| (it.booked, it.stated)));
        assert_eq!(
            (lost, report.violations),
            (vec![(Amount::whole(1_500), Amount::whole(1_000))], vec![])
        );
    }
}

#[test]
fn a_lost_lien_is_a_loss_even_if_all_of_it_is_being_seized() {
    let (mut world, [long, short]) = (World::found(Span::hours(1)), ["long", "short"].map(trader));
    world.lock(&long, COINS, 1_000, Span::hours(1));
    world.lock(&short, COINS, 1_000, Span::hours(1));
    let backup = world.back_up(FIRST);
    let lien = world.lock(&long, DOLLARS, 100, Span::hours(1));
    world.pass(2);
    world.trade(&long, &short, 100);
    world.marks[0] = Price::whole(95);
    world.pass(2);
    world.relayed[0] = (false, true);
    world.run(VENUE, &long, Action::PayDebt { lien, value: None }).unwrap();
    world.restore(&backup);
    world.relayed[0] = (true, true);
    world.repair(FIRST, NO_LIMIT);
    for report in reports(&world) {
        let lost = Vec::from_iter(differences(&report).iter().map(|it| (it.booked, it.stated)));
        assert_eq!((lost, report.violations), (vec![(Amount::whole(100), Amount::ZERO)], vec![]));
    }
}

#[test]
fn every_lost_lien_is_listed_and_the_audit_is_then_clean() {
    let (mut world, lost) = with_lost_liens();
    for report in reports(&world) {
        assert_eq!((report.violations, report.unrepaired), (vec![], vec!["ledger1".to_owned()]));
    }
    world.repair(FIRST, NO_LIMIT);
    let (account, booked) = (trader("owner").public(), Amount::whole(100));
    let loss = |&lien| Difference {
        account,
        asset: DOLLARS,
        subject: Subject::Claim { lien },
        booked,
        stated: Amount::ZERO,
        cash: Usd::ZERO,
    };
    let from_now =
        world.tape.audit_from(&[VENUE, FIRST, SECOND].map(|it| world.export(it)).concat());
    for report in reports(&world).into_iter().chain([from_now]) {
        assert_eq!(differences(&report), lost.iter().map(loss).collect::<Vec<_>>());
        let text = report.to_string();
        let last = format!("{account}'s claim on lien {} was 100 of asset 0, and is 0.", lost[24]);
        assert!(text.contains(&last) && text.contains("ledger1 was restored"), "{text}");
        assert!(text.ends_with("The audit is clean."), "{text}");
    }
}

#[test]
fn liens_locked_while_the_venue_is_being_restored_are_no_damage() {
    let mut world = World::found(Span::hours(1));
    let backup = world.back_up(VENUE);
    world.pass(20);
    let lock_100 = |world: &mut World| {
        (0..100).for_each(|_| _ = world.lock(&trader("owner"), DOLLARS, 1, Span::hours(1)))
    };
    lock_100(&mut world);
    world.restore(&backup);
    [FIRST, SECOND].into_iter().for_each(|ledger| world.repair(ledger, Usd::ZERO));
    lock_100(&mut world);
    world.pass(3);
    let Ok(View::Risk(risk)) = world.venue.query(&Query::Risk) else { panic!() };
    assert_eq!(risk.assets[0].claimed, Amount::whole(200));
    for report in reports(&world) {
        assert!(report.is_whole());
        assert_eq!((report.violations, report.losses), (vec![], vec![]));
    }
}

#[test]
fn a_forgotten_seizure_and_payout_are_listed_with_their_cash() {
    let [loser, winner] = ["loser", "winner"].map(|name| trader(name).public());
    for report in reports(&with_a_forgotten_payout()) {
        assert_eq!(report.violations, []);
        let mut found: Vec<_> =
            differences(&report).iter().map(|it| (it.cash, it.account, it.stated)).collect();
        found.sort();
        assert_eq!(
            found,
            [
                (Usd::whole(-300), winner, Amount::whole(300)),
                (Usd::ZERO, loser, Amount(295_500_000)),
                (Usd(804_500_000), loser, Amount(804_500_000)),
            ]
        );
    }
}

#[test]
fn a_wrong_correction_is_caught() {
    let world = with_a_forgotten_payout();
    let caught = |ending: &str, doctor: fn(&mut Tape)| {
        let mut tape = world.tape.clone();
        doctor(&mut tape);
        let report = tape.audit();
        let mut found = report.violations.iter().filter(|it| it.check == Check::WrongRepair);
        assert!(found.any(|it| it.detail.ends_with(ending)), "{report}");
    };
    caught("Paid in asset 0 went from 0 to 300, and is not listed", |tape| {
        let is_paid = |it: &Event| matches!(it, Event::Difference { difference, .. } if difference.subject == Subject::Paid);
        tape.record_with(VENUE, is_paid).effects.events.retain(|it| !is_paid(it));
    });
    caught(
        "moves by $803.5 for its Seized in asset 0, and $804.5 is due",
        |tape| change!(tape, VENUE, Event::Difference { difference, .. } if difference.subject == Subject::Seized => difference.cash -= Usd::whole(1)),
    );
    caught("was not cut to 295.5", |tape| {
        let is_lost = |it: &Event| matches!(it, Event::Claim { change: ClaimChange::Lost, .. });
        tape.record_with(VENUE, is_lost).effects.events.retain(|it| !is_lost(it));
    });
    caught(
        "a statement that differs was taken to agree",
        |tape| change!(tape, VENUE, Event::Restated { statement, .. } => statement.agreed = true),
    );
    caught("its statement has StatedPool { asset: AssetId(0), amount: 505.5 }", |tape| {
        let mut sent = tape.of(FIRST).flat_map(|record| &mut record.effects.sent);
        let pool = sent.find_map(|it| match &mut it.message {
            Message::StatedPool { amount, .. } => Some(amount),
            _ => None,
        });
        *pool.unwrap() += Amount::whole(1);
    });
}

#[test]
fn an_audit_that_saw_the_lost_blocks_and_gets_no_state_says_that_it_is_partial() {
    let (world, _) = with_lost_liens();
    let mut observations = world.as_followed();
    observations.retain(|it| !matches!(it, Observation::State { .. }));
    let report = audit(&world.tape.deployment, observations);
    assert_eq!((report.violations, report.partial), (vec![], vec!["ledger1".to_owned()]));
}

/// The exported states are true to each ledger, and the ledgers differ.
#[test]
fn an_audit_from_exported_states_names_every_claim_that_has_no_lien() {
    let mut world = World::found(Span::hours(1));
    let empty = world.export(FIRST);
    (0..25).for_each(|_| _ = world.lock(&trader("owner"), DOLLARS, 100, Span::hours(1)));
    world.pass(3);
    let states = [world.export(VENUE), world.export(SECOND), world.export(FIRST)].concat();
    assert_eq!(audit(&world.tape.deployment, states.clone()).violations, []);

    let mut states = states;
    let last_page = states.len() - 2;
    let (Observation::State { page, .. }, Observation::State { page: before, .. }) =
        (&mut states[last_page], &empty[0])
    else {
        panic!()
    };
    let overview = |mut page: &[u8]| {
        <(Query, View) as borsh::BorshDeserialize>::deserialize(&mut page)
            .map(|it| encode(&it))
            .unwrap()
    };
    *page = [&overview(page), &before[overview(before).len()..]].concat().into();
    let report = audit(&world.tape.deployment, states);
    assert_eq!(
        report.violations.iter().filter(|it| it.detail.ends_with("there is no such lien")).count(),
        25
    );
}

#[test]
fn a_link_may_be_suspended_in_the_block_of_its_repair() {
    let mut world =
        World::unstarted(Version::CURRENT, |it| it.venue.settlement_interval = Span::hours(1));
    world.collateral[0].version = Version::V2;
    world.pass(3);
    let [loser, winner] = ["loser", "winner"].map(trader);
    world.lock(&loser, DOLLARS, 1_100, Span::hours(1));
    world.lock(&winner, COINS, 1_000, Span::hours(1));
    world.pass(2);
    world.trade(&loser, &winner, 100);
    (world.marks[0], world.relayed[0]) = (Price::whole(92), (true, false));
    world.pass(3);
    let [_, (_, half)] = world.plan_repair(FIRST, NO_LIMIT);
    // From version 3 the repair outdates the suspension.
    let operations = [half, Operation::SuspendLink { peer: VENUE }];
    let signed = operations.map(|operation| world.collateral[0].sign_operation(operation));
    world.submit(signed.into()).unwrap();
    assert_eq!(world.tape.of(FIRST).next_back().unwrap().effects.sent.len(), 1);
    assert_eq!(world.tape.audit().violations, []);
}

/// The backup ends in a lock that had not committed, and that a later leader overwrote with another.
#[test]
fn a_restore_may_keep_a_block_that_the_lost_history_had_overwritten() {
    let mut world = World::found(Span::hours(1));
    world.mint(DOLLARS, &trader("owner"), 100);
    let lock =
        |units| Action::Lock { asset: DOLLARS, amount: Amount::whole(units), life: Span::hours(1) };
    let committed = world.collateral[0].clone();
    world.run(FIRST, &trader("owner"), lock(30)).unwrap();
    let (backup, tail) = (world.back_up(FIRST), world.tape.records.pop().unwrap());

    world.collateral[0] = committed;
    world.collateral[0].now.term += 1;
    world.run(FIRST, &trader("owner"), lock(70)).unwrap();
    *world.tape.records.last_mut().unwrap() = tail;
    let proofs = world.collateral[0].proofs_for(&world.venue, URGENT_LANE);
    world.commit_at_venue(proofs, vec![]);
    world.restore(&backup);
    world.repair(FIRST, NO_LIMIT);
    let report = world.tape.audit();
    assert_eq!(report.violations, []);
    let cut: Vec<_> = differences(&report).iter().map(|it| (it.booked, it.stated)).collect();
    assert_eq!(cut, [(Amount::whole(70), Amount::whole(30))]);
}

/// The venue gets a whole statement, and then the ledger's freeze, in one block.
fn with_a_statement_and_a_freeze(version: Version) -> World {
    let mut world = World::found_with(version, |_| ());
    world.lock(&trader("owner"), DOLLARS, 1_000, Span::hours(1));
    world.pass(2);
    world.relayed[0] = (true, false);
    world.repair(FIRST, NO_LIMIT);
    world.lock(&trader("owner"), DOLLARS, 100, Span::hours(1));
    world.fund(DOLLARS, 100);
    let statement = world.collateral[0].proofs_for(&world.venue, URGENT_LANE);
    world.operate(FIRST, Operation::SuspendLink { peer: VENUE }).unwrap();
    world.pass(1);
    let freeze = world.collateral[0].proofs_for(&world.venue, URGENT_LANE);
    world.commit_at_venue([statement, freeze].concat(), vec![]);
    assert_eq!(world.tape.of(VENUE).next_back().unwrap().effects.deliveries.len(), 1);
    world
}

#[test]
fn a_statement_needs_no_verdict_if_its_link_freezes_in_the_same_block() {
    for version in [Version::V3, Version::V4] {
        let mut world = with_a_statement_and_a_freeze(version);
        world.relayed[0] = (true, true);
        world.repair(FIRST, NO_LIMIT);
        let report = world.tape.audit();
        // The deposit was behind the discarded statement, so only the next one tells of it.
        let listed = Vec::from_iter(differences(&report).iter().map(|it| (it.subject, it.cash)));
        assert_eq!((listed, report.violations), (vec![(Subject::Pool, Usd::whole(100))], vec![]));
    }
}

#[test]
fn a_height_that_only_an_unapplied_statement_proves_is_caught() {
    let mut world = with_a_statement_and_a_freeze(Version::V4);
    let bound = world.venue.link(FIRST).bound(world.venue.ledger.last());
    let declared = Event::Bound { ledger: FIRST, bound: Bound { proven: Height(1), ..bound } };
    let events = &mut world.tape.of(VENUE).next_back().unwrap().effects.events;
    events.retain(|it| !matches!(it, Event::Bound { ledger: FIRST, .. }));
    events.push(declared);
    let report = world.tape.audit();
    assert!(report.violations.iter().any(|it| it.detail.ends_with("counts as proven")), "{report}");
}

/// A top-up of 500 is lost, and others make up for it. The collateral ledger hears nothing of its
/// first statement, which may have `arrived`, and the link is repaired again.
fn repaired_twice(versions: [Version; 2], arrived: bool) -> World {
    let (mut world, owner) = (World::unstarted(versions[0], |_| ()), trader("owner"));
    world.collateral[0].version = versions[1];
    world.pass(3);
    let lien = world.lock(&owner, DOLLARS, 1_000, Span::hours(1));
    world.mint(DOLLARS, &owner, 700);
    let top_up = |whole| Action::TopUp { lien, amount: Amount::whole(whole), life: None };
    let backup = world.back_up(FIRST);
    world.run(FIRST, &owner, top_up(500)).unwrap();
    world.pass(3);
    world.restore(&backup);
    world.run(FIRST, &owner, top_up(500)).unwrap();
    world.relayed[0] = (true, false);
    world.repair(FIRST, NO_LIMIT);
    world.run(FIRST, &owner, top_up(200)).unwrap();
    world.relayed[0] = (false, arrived);
    world.pass(2);
    world.relayed[0] = (true, true);
    world.repair(FIRST, NO_LIMIT);
    world
}

#[test]
fn a_hidden_top_up_is_one_loss_however_often_the_link_is_repaired() {
    let (old, new) = (Version::V3, Version::V4);
    for versions in [[new, new], [old, new], [new, old]] {
        for arrived in [true, false] {
            for report in reports(&repaired_twice(versions, arrived)) {
                let lost =
                    Vec::from_iter(differences(&report).iter().map(|it| it.booked - it.stated));
                let listed = (arrived || versions == [new, new]).then_some(Amount::whole(500));
                assert_eq!((lost, report.violations), (Vec::from_iter(listed), vec![]));
            }
        }
    }
}

#[test]
fn a_second_repair_that_omits_or_invents_a_top_up_is_caught() {
    let world = repaired_twice([Version::V4; 2], false);
    let is_caught =
        |tape: Tape, words| tape.audit().violations.iter().any(|it| it.detail.contains(words));

    let (mut tape, is_listed) =
        (world.tape.clone(), |it: &Event| matches!(it, Event::Difference { .. }));
    tape.record_with(VENUE, is_listed).effects.events.retain(|it| !is_listed(it));
    assert!(is_caught(tape, "went from 1500 to 1000, and is not listed"));

    let mut tape = world.tape.clone();
    for sent in tape.of(FIRST).flat_map(|record| &mut record.effects.sent) {
        if let Message::StatedTopUps { added, .. } = &mut sent.message {
            *added += Amount(1);
        }
    }
    assert!(is_caught(tape, "its statement has StatedTopUps"));
}
