//! Adding a collateral ledger to a venue that runs, and retiring one, between the real ledgers.

use fixtures::{Solo, deployment, key, key_set, saved};
use ledger::{Ledger, Recorder};
use tidewater_audit::{Auditor, Check, Observation, Start, saved};
use venues::Versioned;
use wire::*;

use crate::tape::{Tape, change};
use crate::world::*;

const DAY: Span = Span::hours(24);

/// The venue was founded without `SECOND`, and has rotated its keys since.
fn before_adding() -> World {
    let mut world = World::found_with(Version::CURRENT, |it| {
        it.assets.truncate(1);
        it.added_links = vec![key_set("rotated", VENUE)];
    });
    world.venue.key_ring.extend((0..KEYS).map(|seat| key("rotated", VENUE, seat)));
    world.operate(VENUE, Operation::RotateKeys { keys: key_set("rotated", VENUE) }).unwrap();
    world.pass(3);
    world
}

fn addition(ledger: LedgerId) -> Operation {
    Operation::AddLedger { ledger, info: deployment(2).ledgers.remove(2).into() }
}

fn add(world: &mut World) {
    world.operate(VENUE, addition(SECOND)).unwrap();
    for ledger in [VENUE, SECOND] {
        let asset = deployment(2).assets.remove(1);
        world.operate(ledger, Operation::SetAsset { asset }).unwrap();
    }
    world.pass(4);
}

fn account(world: &World, name: &str) -> Box<Account> {
    match world.venue.ledger.query(&Query::Account { account: trader(name).public() }) {
        Ok(View::Account(account)) => account,
        other => panic!("{other:?}"),
    }
}

/// Free coins, and how many liens.
fn coins(world: &World, name: &str) -> (Amount, usize) {
    match world.collateral[1].ledger.query(&Query::Holdings { owner: trader(name).public() }) {
        Ok(View::Holdings(held)) => {
            (held.balances.iter().map(|it| it.free).sum(), held.liens.len())
        }
        other => panic!("{other:?}"),
    }
}

/// Ann is long 10 on coins alone, and Bob is short. Cyd only holds a lien.
fn open_positions(world: &mut World) {
    world.lock(&trader("ann"), COINS, 100, DAY);
    world.lock(&trader("bob"), DOLLARS, 1_000, DAY);
    world.lock(&trader("cyd"), COINS, 7, DAY);
    world.pass(3);
    world.trade(&trader("ann"), &trader("bob"), 10);
}

#[test]
fn an_added_ledger_backs_margin_and_is_in_the_next_cut() {
    let (mut world, mut recorder) = (before_adding(), Recorder::default());
    let before = world.venue.ledger.cut(&mut recorder);
    assert_eq!(world.operate(VENUE, addition(LedgerId(3))), Err(Refusal::ProposalOutdated));
    assert_eq!(world.operate(FIRST, addition(SECOND)), Err(Refusal::WrongLedger));
    add(&mut world);
    assert_eq!(world.operate(VENUE, addition(SECOND)), Err(Refusal::ProposalOutdated));
    open_positions(&mut world);
    assert_eq!(account(&world, "ann").margin.credit, Usd::whole(800));
    world.marks[0] = Price::whole(51);
    world.coin_price = Price::whole(6);
    world.pass(6);
    assert_eq!(world.collateral[1].ledger.links()[0].outbox().backlog(), 0);
    assert_eq!(account(&world, "ann").claims[0].amount, "16.162393".parse().unwrap());

    let after = world.venue.ledger.cut(&mut recorder);
    let (loaded, _) = Ledger::<Versioned>::load_parts(vec![&before[..], &after[..]]).unwrap();
    assert_eq!(saved(&loaded), saved(&world.venue.ledger));
    world.read_all(&["ann", "bob"].map(|name| trader(name).public()));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_venue_with_no_open_link_adds_no_ledger() {
    let mut world = before_adding();
    world.operate(VENUE, Operation::SuspendLink { peer: FIRST }).unwrap();
    assert_eq!(world.operate(VENUE, addition(SECOND)), Err(Refusal::AwaitingRepair));
}

#[test]
fn a_ledger_founded_with_other_keys_than_the_venue_uses_gives_no_credit() {
    let mut world = before_adding();
    let added_links = vec![key_set("link", VENUE)];
    let mistaken = Deployment { added_links, ..world.tape.deployment.clone() };
    world.collateral[1] = Solo::found(&mistaken, SECOND);
    add(&mut world);
    world.lock(&trader("ann"), COINS, 100, DAY);
    world.pass(3);
    let ann = account(&world, "ann");
    assert_eq!((ann.claims[0].stage, ann.margin.credit), (Stage::Pending, Usd::ZERO));
}

#[test]
fn an_audit_that_was_saved_before_a_ledger_was_added_goes_on() {
    let mut world = before_adding();
    let mut old = Deployment { added_links: vec![], ..world.tape.deployment.clone() };
    old.ledgers.truncate(2);
    let (mut auditor, audited) = (Auditor::new(&old), world.as_followed().len());
    world.as_followed().into_iter().for_each(|it| _ = auditor.observe(it));
    let state = saved::state(&auditor, &old).unwrap().unwrap();

    add(&mut world);
    open_positions(&mut world);
    let mut resumed = saved::resume(&state[..], &world.tape.deployment).unwrap();
    for observation in world.as_followed().split_off(audited) {
        auditor.observe(observation.clone());
        resumed.observe(observation);
    }
    let report = resumed.finish();
    assert_eq!((report.violations, report.partial), (vec![], vec![]));
    assert!(saved::state(&auditor, &old).unwrap().is_none());
}

#[test]
fn retiring_a_ledger_seizes_debts_closes_what_it_backed_and_returns_the_rest() {
    let mut world = World::found(Span::hours(1));
    open_positions(&mut world);
    world.lock(&trader("bob"), COINS, 5, DAY);
    world.marks[0] = Price::whole(90);
    world.pass(3);
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
    assert_eq!(account(&world, "ann").margin.credit, Usd::ZERO);
    world.pass(8);

    // Ann owed 100, a trading fee of 0.45 and a closing fee of 9, at 9.75 a coin.
    let ann = account(&world, "ann");
    assert_eq!((ann.positions.len(), ann.claims.len()), (0, 0));
    assert_eq!(coins(&world, "ann"), ("88.774358".parse().unwrap(), 0));
    assert_eq!(
        [coins(&world, "bob"), coins(&world, "cyd")],
        [5, 7].map(|it| (Amount::whole(it), 0))
    );

    world.lock(&trader("dee"), COINS, 50, DAY);
    world.pass(4);
    assert_eq!(coins(&world, "dee"), (Amount::whole(50), 0));
    let payout = Action::Payout { asset: COINS, value: Usd::whole(100), cut_max: Rate::ZERO };
    world.run(VENUE, &trader("bob"), payout).unwrap();
    world.pass(3);
    assert_eq!(coins(&world, "bob"), (Amount::whole(15), 0));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn no_grace_waits_for_a_retired_ledger_that_is_switched_off() {
    let mut world = World::found(Span::hours(1));
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
    world.relayed[1] = (false, false);
    world.venue.now.stamp = world.venue.now.stamp.after(Span::seconds(3));
    world.pass(3);
    let graces = world.tape.events(VENUE).filter_map(|event| match *event {
        Event::Grace { ledger, running } => Some((ledger, running)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(graces), [(FIRST, true), (FIRST, false)]);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn the_audit_catches_credit_on_a_ledger_that_is_retired_or_was_never_added() {
    let mut world = before_adding();
    add(&mut world);
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();

    let mut counted = world.tape.clone();
    change!(counted, VENUE, Event::Bound { bound, .. } if bound.is_retired() => bound.upper = Some(Height(99)));
    let mut unasked = world.tape.clone();
    let is_addition = |it: &Event| *it == Event::Operated { operation: addition(SECOND).into() };
    let record = unasked.record_with(VENUE, is_addition);
    record.effects.events.retain(|it| !is_addition(it));
    record.effects.receipts[0].outcome = Err(Refusal::NotAllowed);
    unasked.told.clear();
    for tape in [counted, unasked] {
        assert_eq!(tape.audit().violations[0].check, Check::Unauthorised);
    }
}

fn retired() -> World {
    let mut world = World::found(Span::hours(1));
    open_positions(&mut world);
    world.marks[0] = Price::whole(90);
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
    world.pass(12);
    world
}

/// What an audit sees once `SECOND` has been switched off.
fn without_second(world: &World) -> Tape {
    let mut tape = world.tape.clone();
    tape.records.retain(|(ledger, ..)| *ledger != SECOND);
    tape.told = vec![Observation::Gone { ledger: SECOND }];
    tape
}

#[test]
fn the_audit_goes_on_without_a_retired_ledger_that_is_gone() {
    let report = without_second(&retired()).audit();
    assert_eq!((report.violations, report.awaited), (vec![], vec![]));
    assert_eq!((report.gone, report.partial), (vec!["ledger2".to_owned()], vec![]));
}

#[test]
fn the_other_ledgers_are_still_compared_with_the_venue_once_one_is_gone() {
    let mut world = retired();
    let backup = world.back_up(FIRST);
    world.lock(&trader("dee"), DOLLARS, 5_000, DAY);
    world.pass(3);
    world.restore(&backup);
    let report = without_second(&world).audit();
    assert_eq!((report.unrepaired, report.only), (vec!["ledger1".to_owned()], None));
}

#[test]
fn keys_that_change_after_a_ledger_is_gone_raise_no_alarm() {
    let mut world = retired();
    world.restore(&world.back_up(FIRST));
    world.repair(FIRST, Usd::ZERO);
    world.collateral[0].key_ring.extend((0..KEYS).map(|seat| key("rotated", FIRST, seat)));
    world.operate(FIRST, Operation::RotateKeys { keys: key_set("rotated", FIRST) }).unwrap();
    world.pass(5);
    let report = without_second(&world).audit_from(&world.export(FIRST));
    assert_eq!((&report.violations, report.is_whole()), (&vec![], true));
}

#[test]
fn a_saved_state_tells_a_ledger_that_is_gone_from_one_that_was_left_out() {
    let tape = without_second(&retired());
    let resumed = |mut auditor: Auditor| {
        tape.observations().into_iter().for_each(|it| _ = auditor.observe(it));
        let state = saved::state(&auditor, &tape.deployment).unwrap().unwrap();
        let auditor = saved::resume(&state[..], &tape.deployment).unwrap();
        (auditor.only(), auditor.starts()[SECOND.index()])
    };
    assert_eq!(resumed(Auditor::new(&tape.deployment)), (None, Start::Gone));
    assert_eq!(resumed(Auditor::of_one(&tape.deployment, VENUE)), (Some(VENUE), Start::Never));
}

#[test]
fn a_ledger_that_was_gone_is_compared_again_if_its_state_comes() {
    let mut world = retired();
    let mut observations = without_second(&world).observations();
    world.operate(SECOND, Operation::SuspendLink { peer: VENUE }).unwrap();
    observations.extend(world.export(SECOND));
    let report = crate::tape::audit(&world.tape.deployment, observations);
    assert_eq!((report.violations, report.unrepaired), (vec![], vec!["ledger2".to_owned()]));
}

#[test]
fn a_repair_returns_what_a_retirement_dropped_on_a_suspended_link() {
    let mut world = World::found(Span::hours(1));
    world.lock(&trader("cyd"), COINS, 7, DAY);
    world.pass(3);
    world.operate(VENUE, Operation::SuspendLink { peer: SECOND }).unwrap();
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
    world.pass(60);
    assert_eq!(coins(&world, "cyd"), (Amount::ZERO, 1));
    world.repair(SECOND, Usd::ZERO);
    world.pass(8);
    assert_eq!(coins(&world, "cyd"), (Amount::whole(7), 0));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_draw_takes_the_last_units_of_a_cheap_asset_from_version_5() {
    for version in [Version::V4, Version::CURRENT] {
        let mut world = World::unstarted(version, |_| ());
        world.coin_price = Price(30_000);
        world.pass(3);
        world.fund(DOLLARS, 100);
        world.fund(COINS, 100);
        world.pass(3);
        world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
        let to = trader("treasury").public();
        let mut draw =
            |value| world.operate(VENUE, Operation::DrawFund { asset: COINS, value, to }).map(drop);
        draw(Usd(1_000_000)).unwrap();
        draw(Usd(2_000_000)).unwrap();
        let short = Err(Refusal::PoolShort { available: Amount(1) });
        assert_eq!(draw(Usd(2)), short);
        let (last, left) = if version == Version::V4 { (short, 1) } else { (Ok(()), 0) };
        assert_eq!(draw(Usd(1)), last);
        assert_eq!(draw(Usd(1)), Err(Refusal::PoolShort { available: Amount(left) }));
        world.pass(3);
        assert_eq!(coins(&world, "treasury").0, Amount::whole(100) - Amount(left));
        world.read_all(&[to]);
        assert_eq!(world.tape.audit().violations, []);
    }
}

/// Ann owes $1,000, which is more than her coins fetch, and has just enough dollars for the rest and
/// her margin. The coins' ledger is retired, and has yet to hear of their seizure.
fn retire_under_a_large_debt() -> World {
    let mut world = World::found(Span::hours(1));
    open_positions(&mut world);
    world.lock(&trader("ann"), DOLLARS, 400, DAY);
    world.pass(2);
    world.trade(&trader("ann"), &trader("bob"), 30);
    world.marks[0] = Price::whole(75);
    world.pass(3);
    assert_eq!(account(&world, "ann").claims.len(), 2);
    world.relayed[1] = (false, true);
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
    world.pass(15);
    world
}

#[test]
fn cash_from_a_retired_ledger_backs_a_position_only_while_that_ledger_answers() {
    for answers in [true, false] {
        let mut world = retire_under_a_large_debt();
        let ann = account(&world, "ann");
        assert_eq!(Vec::from_iter(ann.seizures.iter().map(|it| it.amount)), [Amount::whole(100)]);
        assert_eq!(ann.positions[0].size, Size::whole(40));
        world.relayed[1] = (answers, true);
        world.pass(25);
        let size: Size = account(&world, "ann").positions.iter().map(|it| it.size).sum();
        assert_eq!(size, Size::whole(if answers { 40 } else { 0 }));
        assert_eq!(world.tape.audit().violations, []);
    }
}

#[test]
fn a_retirement_pays_debts_from_the_retired_collateral_and_not_its_replacement() {
    let mut world = World::found(Span::hours(1));
    open_positions(&mut world);
    world.marks[0] = Price::whole(96);
    world.lock(&trader("ann"), DOLLARS, 105, DAY);
    world.pass(3);
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
    world.pass(12);
    assert_eq!(world.tape.audit().violations, []);
    let ann = account(&world, "ann");
    let claimed = Vec::from_iter(ann.claims.iter().map(|it| it.amount));
    assert_eq!(claimed, [Amount::whole(105)], "the replacement paid the debt");
    assert_eq!(ann.positions[0].size, Size::whole(10));
}

#[test]
fn a_retirement_during_a_halt_leaves_each_lien_its_own_end() {
    let mut world = World::found_with(Version::CURRENT, |it| it.overtime = None);
    open_positions(&mut world);
    let set = |status| Operation::SetMarketStatus { market: MARKET, status };
    world.operate(VENUE, set(MarketStatus::Halted)).unwrap();
    world.operate(VENUE, Operation::RetireLedger { ledger: SECOND }).unwrap();
    world.pass(60);
    let states = [VENUE, FIRST, SECOND].map(|ledger| world.export(ledger)).concat();
    world.marks[0] = Price::whole(90);
    world.operate(VENUE, set(MarketStatus::Open)).unwrap();
    world.pass(40);
    assert_eq!(world.tape.audit().violations, []);
    assert_eq!(world.tape.audit_from(&states).violations, []);
}
