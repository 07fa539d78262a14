//! Venues whose own keys sign a state that is not backed.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Listed, Rules};
use tidewater_backing::Verdict;
use venues::Versioned;
use wire::stream::Selection;
use wire::*;

use crate::world::{LIFE, VENUE, World, attest, deployment, forms, trader};

pub const ONE_UNIT_MORE: u8 = 0;
const ONE_HEIGHT_LONGER: u8 = 1;
const ANOTHER_OWNER: u8 = 2;
const A_LARGER_DEPOSIT: u8 = 3;
const A_LIEN_OF_ITS_OWN: u8 = 4;

/// The real venue, which misreads what it is sent in one way.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Planted<const BUG: u8>(Versioned);

impl<const BUG: u8> Rules for Planted<BUG> {
    fn sources(&self) -> &'static [certified::Source] {
        self.0.sources()
    }

    fn found(deployment: &Deployment, ledger: LedgerId) -> Self {
        Self(Versioned::found(deployment, ledger))
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        let mut inbox = inbox.to_vec();
        for (_, message) in inbox.iter_mut().filter(|(source, _)| source.0 == 1) {
            match message {
                Message::Locked { lien, added, expiry, owner, .. } if lien.serial == 1 => match BUG
                {
                    ONE_UNIT_MORE => added.0 += 1,
                    ONE_HEIGHT_LONGER => expiry.0 += 1,
                    ANOTHER_OWNER => *owner = trader(9).public(),
                    A_LIEN_OF_ITS_OWN => lien.serial = 77,
                    _ => {}
                },
                Message::PoolFunded { amount, .. } if BUG == A_LARGER_DEPOSIT => amount.0 += 1,
                _ => {}
            }
        }
        self.0.execute(context, &inbox, commands)
    }

    fn time_outage(&mut self, context: &Context, commands: &[&Command]) -> ledger::Uncounted {
        self.0.time_outage(context, commands)
    }

    fn query(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        self.0.query(context, query)
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        self.0.tables()
    }

    fn totals(&self) -> certified::Totals {
        self.0.totals()
    }
}

fn problems<const BUG: u8>(records: Selection) -> Vec<String> {
    let mut world = World::<Planted<BUG>>::traded();
    world.homes[0]
        .run(&trader(0), Action::FundPool { asset: AssetId(0), amount: Amount::whole(5) })
        .unwrap();
    world.settle();
    let report = world.statement_now(records).verify(&deployment()).unwrap();
    assert_eq!(report.verdict == Verdict::Unbacked, !report.problems.is_empty());
    report.problems
}

#[test]
fn a_venue_that_grants_one_unit_too_much_is_caught_by_every_form() {
    let owner = trader(0).public();
    let expected =
        format!("{owner} has credit for 1000.000001 ASSET1 on lien 1-1, which holds 1000 for it");
    let [short, own, full] = forms().map(problems::<ONE_UNIT_MORE>);
    assert_eq!([own, full], [[expected.clone()], [expected]]);
    assert!(short[0].starts_with("the venue gives credit for 2000.000001 ASSET1"), "{short:?}");
    assert_eq!(problems::<ONE_UNIT_MORE>(Selection::Owner(trader(1).public())), [""; 0]);
}

#[test]
fn messages_in_flight_do_not_hide_that_unit() {
    let report =
        World::<Planted<ONE_UNIT_MORE>>::busy(Selection::All).verify(&deployment()).unwrap();
    assert_eq!((report.verdict, report.problem_count), (Verdict::Unbacked, 1));
}

#[test]
fn so_is_a_longer_life_another_owner_a_larger_pool_and_a_lien_that_never_was() {
    for (found, expected) in [
        (problems::<ONE_HEIGHT_LONGER>(Selection::All), "which expires at"),
        (problems::<ANOTHER_OWNER>(Selection::All), "which holds 0 for it"),
        (
            problems::<A_LARGER_DEPOSIT>(Selection::All),
            "counts 5.000001 ASSET1 in its pool, which holds 5",
        ),
        (problems::<A_LARGER_DEPOSIT>(Selection::None), "counts 5.000001 in its pool"),
        (problems::<A_LIEN_OF_ITS_OWN>(Selection::All), "on lien 1-77, which holds 0"),
    ] {
        assert!(found.len() == 1 && found[0].contains(expected), "{found:?}");
    }
}

#[test]
fn a_false_claim_is_not_excused_by_dropping_it_a_moment_later() {
    let mut world = World::<Planted<A_LIEN_OF_ITS_OWN>>::new();
    world.lock(0, &trader(0), 1_000, LIFE);
    world.settle();
    let (before, venue) = (world.certify_homes(), world.venue.certify());
    let lien = LienId { ledger: LedgerId(1), serial: 77 };
    world.venue.run(&trader(0), Action::Release { lien, amount: None }).unwrap();
    world.settle();
    let after = world.certify_homes();
    let verdict = |before| {
        world
            .statement(Selection::All, before, &venue, &after)
            .verify(&deployment())
            .unwrap()
            .verdict
    };
    assert_eq!([verdict(&before), verdict(&after)], [Verdict::Unbacked, Verdict::Unproven]);
}

/// The venue's keys sign an old state again with a new date, and the gateway adds old liens to it.
pub fn with_released_liens(records: Selection) -> tidewater_backing::Statement {
    let mut world: World = World::new();
    let lien = world.lock(0, &trader(0), 1_000, LIFE);
    world.settle();
    let (before, mut venue) = (world.certify_homes(), world.venue.certify());
    world.venue.run(&trader(0), Action::Release { lien, amount: None }).unwrap();
    world.settle();
    world.pass(Span::seconds(5));
    let (after, state) = (world.certify_homes(), &mut venue.certified.state);
    assert_eq!(after[0].certified.state.supplies().unwrap()[0].locked, Amount::ZERO);
    state.block.stamp = after[0].certified.state.block.stamp;
    venue.certified.attestations = attest(state, |seat| fixtures::key("link", VENUE, seat));
    world.statement(records, &before, &venue, &after)
}

#[test]
fn liens_that_have_been_released_cannot_be_shown_under_a_later_date() {
    for statement in forms().map(with_released_liens) {
        let report = statement.verify(&deployment()).unwrap();
        let locked_at = statement.homes[0].as_ref().unwrap().before.certified.state.time();
        assert_eq!(report.assets[0].backed, Amount::whole(1_000));
        assert!(report.as_of <= locked_at, "{} is after {locked_at}", report.as_of);
    }
}
