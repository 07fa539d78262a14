//! What the audit makes of an honest history, however it is observed.

use tidewater_audit::{Auditor, Coverage, Observation, SeizureCause};
use wire::*;

use crate::story::story;
use crate::tape::audit;
use crate::world::*;

#[test]
fn the_story_is_clean_and_all_of_it_is_checked() {
    let mut tape = story();
    let report = tape.audit();
    assert_eq!(report.violations, []);
    let Coverage { blocks, commands, acknowledgements, unchecked, .. } = report.coverage;
    assert_eq!((blocks, unchecked), (tape.records.len() as u64, 0));
    assert_eq!(acknowledgements, commands);
    let Coverage { fills, seizures, releases, payouts, views, .. } = report.coverage;
    assert_eq!((fills, seizures, releases, payouts, views), (6, 1, 1, 1, 13));
    let expired =
        |event: &&mut Event| matches!(event, Event::Lien { change: LienChange::Expired, .. });
    assert_eq!(tape.events(FIRST).filter(expired).count(), 1);
}

#[test]
fn ledgers_may_be_read_one_after_another_in_any_order() {
    let expected = story().audit();
    for order in [[VENUE, FIRST, SECOND], [SECOND, FIRST, VENUE], [FIRST, VENUE, SECOND]] {
        let mut tape = story();
        tape.records.sort_by_key(|(ledger, ..)| order.iter().position(|it| it == ledger));
        let report = tape.audit();
        assert_eq!(report.violations, []);
        assert_eq!(
            (report.coverage.messages, report.coverage.unchecked),
            (expected.coverage.messages, 0)
        );
    }
}

#[test]
fn receipts_may_come_after_their_records_and_records_from_two_replicas() {
    let tape = story();
    let (receipts, rest): (Vec<_>, Vec<_>) =
        tape.observations().into_iter().partition(|it| matches!(it, Observation::Acknowledged(_)));
    let twice = rest.into_iter().flat_map(|it| [it.clone(), it]);
    let report = audit(&tape.deployment, twice.chain(receipts));
    assert_eq!(report.violations, []);
    assert_eq!(report.coverage.blocks_compared, report.coverage.blocks);
    assert_eq!(report.coverage.acknowledgements, report.coverage.commands);
}

#[test]
fn a_copy_that_lacked_its_quorum_does_not_decide_an_operation() {
    let mut world = World::found(Span::hours(1));
    let market = Market { band: Rate(40_000), ..Market::standard(MARKET, "BTC") };
    let whole = world.venue.sign_operation(Operation::SetMarket { market });
    let mut short = whole.clone();
    short.cosignatures.pop();
    assert_eq!(world.submit(vec![short]), Err(Refusal::QuorumShort { signed: 2 }));
    assert_eq!(world.submit(vec![whole]), Ok(Done::Accepted));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn an_audit_that_joins_late_says_that_it_is_partial() {
    let mut tape = story();
    tape.records.drain(..40);
    let report = tape.audit();
    assert_eq!(report.violations, []);
    assert_eq!(report.partial.len(), 3);
    assert_eq!(report.coverage.fills, 0);
    assert!(report.coverage.real_heights > 0);
    assert!(report.to_string().contains("Money was NOT checked"));
}

/// The venue is made to look slow, by moving the fall in price to the block before the one in
/// which it acted.
#[test]
fn a_seizure_is_traced_to_the_price_that_first_called_for_it() {
    let mut tape = story();
    let record = tape.record_with(VENUE, |event| matches!(event, Event::Seizure { .. }));
    let (issued_in, events) = (record.number, &mut record.effects.events);
    let fall =
        events.remove(events.iter().position(|it| matches!(it, Event::Prices { .. })).unwrap());
    tape.of(VENUE).find(|record| record.number == issued_in - 1).unwrap().effects.events.push(fall);
    for (tape, block) in [(story(), issued_in), (tape, issued_in - 1)] {
        let mut auditor = Auditor::new(&tape.deployment);
        let causes: Vec<SeizureCause> =
            tape.observations().into_iter().flat_map(|it| auditor.observe(it).to_vec()).collect();
        assert_eq!(causes.iter().map(|cause| cause.block).collect::<Vec<_>>(), [block]);
    }
}

/// A replica that was upgraded writes the records that it replays in the current layout.
#[test]
fn a_block_of_version_1_may_come_in_both_layouts() {
    let file = &include_bytes!("../fixtures/0.1.0.audit")[..];
    let (deployment, mut reader) = tidewater_audit::saved::Reader::open(file).unwrap();
    let mut observations = vec![];
    while let Some(observation) = reader.read().unwrap() {
        if let Observation::Record { ledger, at, encoded } = &observation {
            observations.push(Observation::record(*ledger, *at, &decode(encoded).unwrap()));
        }
        observations.push(observation);
    }
    let report = audit(&deployment, observations);
    assert_eq!((report.violations, report.coverage.blocks_compared), (vec![], 75));
}

#[test]
fn an_audit_that_lacks_a_proven_block_says_so() {
    let mut tape = story();
    tape.records.retain(|(ledger, _, record)| *ledger != FIRST || record.number < 20);
    tape.told.clear();
    let report = tape.audit();
    assert_eq!((&report.violations, report.is_whole()), (&vec![], false));
    assert!(report.to_string().contains("NOT checked: they need block 93 of ledger1."), "{report}");
}

#[test]
fn a_forged_copy_of_a_command_does_not_count_as_its_verdict() {
    let (mut world, payer) = (World::found(Span::hours(1)), trader("payer"));
    world.mint(DOLLARS, &payer, 1_000);
    let lock = Action::Lock { asset: DOLLARS, amount: Amount::whole(10), life: Span::hours(1) };
    let good = world.sign(FIRST, &payer, lock);
    let forged = Signed { signature: Signature([1; 64]), ..good.clone() };
    assert_eq!(world.submit(vec![forged.clone()]), Err(Refusal::BadSignature));
    world.submit(vec![good]).unwrap();
    assert_eq!(world.submit(vec![forged]), Err(Refusal::BadSignature));
    world.pass(3);
    assert_eq!(world.tape.audit().violations, []);
}
