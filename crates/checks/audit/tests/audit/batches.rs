//! Many changes to markets in one proposal, and halting them all.

use tidewater_audit::Check;
use wire::*;

use crate::tape::change;
use crate::world::*;
use crate::wrong_venues::{catches, long_and_short};

const ETH: MarketId = MarketId(1);

fn listing(id: u16, name: &str) -> MarketChange {
    MarketChange::Terms { market: Market::standard(MarketId(id), name) }
}

fn status(market: MarketId, status: MarketStatus) -> MarketChange {
    MarketChange::Status { market, status }
}

fn batch(changes: impl IntoIterator<Item = MarketChange>) -> Operation {
    Operation::SetMarkets { changes: changes.into_iter().collect() }
}

fn markets(world: &World) -> Vec<ListedMarket> {
    let Ok(View::Listings(listings)) = world.venue.query(&Query::Listings) else { panic!() };
    listings.markets
}

fn code(outcome: Outcome) -> &'static str {
    outcome.err().map_or("ok", |it| it.code())
}

#[test]
fn one_proposal_lists_254_markets_halts_one_of_them_and_finds_the_breach_that_it_causes() {
    let mut world = long_and_short(Version::CURRENT, |_| ());
    let (initial_margin, maintenance_margin) = (Rate(400_000), Rate(200_000));
    let market = Market { initial_margin, maintenance_margin, ..markets(&world)[0].market.clone() };
    let listings = (2..256).map(|id| listing(id, &format!("M{id}")));
    let others = [status(MarketId(255), MarketStatus::Halted), MarketChange::Terms { market }];
    let changes = Vec::from_iter(listings.chain(others));
    let too_many = changes.iter().cloned().chain([listing(256, "MORE")]);
    assert_eq!(code(world.operate(VENUE, batch(too_many))), "past_limit");
    world.operate(VENUE, batch(changes)).unwrap();
    let events = &world.tape.records.last().unwrap().2.effects.events;
    assert!(events.iter().any(|it| matches!(it, Event::Breach { .. })));
    assert_eq!((markets(&world).len(), markets(&world)[255].status), (256, MarketStatus::Halted));
    world.pass(3);
    catches(&world, Check::Unauthorised, "status: Open }", |tape| {
        change!(tape, VENUE, Event::Operated { operation } if matches!(**operation, Operation::SetMarketStatus { .. }) => {
            **operation = status(MarketId(255), MarketStatus::Open).operation()
        })
    });
}

#[test]
fn one_bad_change_refuses_them_all() {
    let mut world = long_and_short(Version::CURRENT, |_| ());
    world.operate(VENUE, Operation::Delist { market: ETH, price: Price::whole(100) }).unwrap();
    world.pass(2);
    let before = markets(&world);
    let coarser = Market { lot: Size::whole(2), ..before[0].market.clone() };
    for (bad, expected) in [
        (listing(4, "GAP"), "invalid"),
        (listing(3, "doge"), "invalid"),
        (listing(2, "RENAMED"), "invalid"),
        (listing(3, ""), "invalid"),
        (MarketChange::Terms { market: coarser }, "invalid"),
        (status(MarketId(3), MarketStatus::Halted), "unknown_market"),
        (status(MarketId(2), MarketStatus::Delisted), "invalid"),
        (status(ETH, MarketStatus::Open), "market_delisted"),
    ] {
        let changes = [status(MARKET, MarketStatus::Halted), listing(2, "DOGE"), bad];
        assert_eq!(code(world.operate(VENUE, batch(changes))), expected);
        assert_eq!(markets(&world), before);
    }
    assert_eq!(code(world.operate(VENUE, batch([]))), "invalid");
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_batch_and_a_single_change_to_one_of_its_markets_outdate_each_other() {
    let halt = status(ETH, MarketStatus::Halted);
    for (is_batch_first, in_one_block) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        for single in [halt.operation(), listing(2, "OTHER").operation()] {
            let mut world = World::found(Span::hours(1));
            let mut rivals = [batch([listing(2, "DOGE"), halt.clone()]), single]
                .map(|it| world.venue.sign_operation(it));
            rivals.rotate_left(usize::from(!is_batch_first));
            if !in_one_block {
                world.submit(rivals[..1].to_vec()).unwrap();
            }
            assert_eq!(world.submit(rivals.to_vec()), Err(Refusal::ProposalOutdated));
        }
    }
}

#[test]
fn no_change_to_one_market_outdates_a_halt_of_all_and_no_earlier_proposal_undoes_it() {
    let mut world = long_and_short(Version::CURRENT, |_| ());
    let [halt_all, spare] = [(); 2].map(|()| world.venue.sign_operation(Operation::HaltAll));
    world
        .operate(VENUE, batch([listing(2, "DOGE"), status(MARKET, MarketStatus::Halted)]))
        .unwrap();
    world.operate(VENUE, Operation::Delist { market: ETH, price: Price::whole(100) }).unwrap();
    let reopen = status(MARKET, MarketStatus::Open);
    let [single, batched] =
        [reopen.operation(), batch([reopen.clone()])].map(|it| world.venue.sign_operation(it));
    assert_eq!(world.submit(vec![halt_all, single]), Err(Refusal::ProposalOutdated));
    assert_eq!(world.submit(vec![batched]), Err(Refusal::ProposalOutdated));
    use MarketStatus::{Delisted, Halted};
    assert!(markets(&world).iter().map(|it| it.status).eq([Halted, Delisted, Halted]));

    world.operate(VENUE, batch([reopen])).unwrap();
    assert_eq!(world.submit(vec![spare]), Err(Refusal::ProposalOutdated));
    world.pass(3);
    world.trade(&trader("short"), &trader("long"), 1);
    assert_eq!(world.tape.audit().violations, []);
}
