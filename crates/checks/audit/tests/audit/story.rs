//! One honest history in which a little of everything happens.

use std::sync::LazyLock;

use wire::*;

use crate::tape::Tape;
use crate::world::*;

static STORY: LazyLock<Tape> = LazyLock::new(tell);

pub fn story() -> Tape {
    STORY.clone()
}

fn tell() -> Tape {
    let mut world = World::found(Span::hours(1));
    let [loser, winner, idler] = ["loser", "winner", "idler"].map(trader);
    world.lock(&loser, DOLLARS, 1_100, Span::hours(1));
    let winners = world.lock(&winner, COINS, 1_000, Span::hours(1));
    world.lock(&idler, DOLLARS, 500, Span::seconds(8));
    world.pass(2);

    // The loser buys $10,000 on $1,078 of credit, and at 92 is closed against the fund and the winner.
    world.trade(&loser, &winner, 100);
    world.marks[0] = Price::whole(92);
    world.pass(5);
    let payout = Action::Payout { asset: DOLLARS, value: Usd::whole(300), cut_max: Rate::ZERO };
    world.run(VENUE, &winner, payout).unwrap();
    let release = Action::Release { lien: winners, amount: Some(Amount::whole(100)) };
    let release = world.sign(SECOND, &winner, release);
    world.submit(vec![release.clone()]).unwrap();
    world.pass(3);
    world.submit(vec![release]).unwrap();

    // The first link stops for so long that the idler's lien lapses, and then expires.
    world.relayed[0] = (false, false);
    world.pass(75);
    world.relayed[0] = (true, true);
    world.pass(5);

    let market = Market { band: Rate(40_000), ..Market::standard(MARKET, "BTC") };
    let operation = world.venue.sign_operation(Operation::SetMarket { market });
    world.submit(vec![operation]).unwrap();
    world.read_all(&[loser, winner, idler].map(|key| key.public()));
    world.tape
}
