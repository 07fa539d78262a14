//! A desk on the default terms: 10% initial and 5% maintenance margin, though still without fees.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

/// Both cost 1, and have a 20% haircut and a 2.5% conversion fee.
pub const FERRO: AssetId = ALT;
pub const QUILL: AssetId = USD2;

pub fn usual() -> Desk {
    Desk::with(|deployment| {
        for market in &mut deployment.markets {
            (market.initial_margin, market.maintenance_margin) = (n("0.1"), n("0.05"));
        }
        for asset in [FERRO, QUILL] {
            let asset = &mut deployment.assets[asset.index()];
            (asset.haircut, asset.conversion_fee) = (n("0.2"), n("0.025"));
        }
    })
}

/// `buyer` takes `size` from `seller` at `price`.
pub fn cross_at(desk: &mut Desk, buyer: char, seller: char, size: &str, price: &str) {
    desk.place(seller, limit(Sell, size, price)).unwrap();
    assert_eq!(desk.place(buyer, limit(Buy, size, price)).unwrap().1, n(size));
}

/// `loser` buys at 105 and sells at 95, which hands `winner` this much cash.
pub fn hand_over(desk: &mut Desk, loser: char, winner: char, dollars: i64) {
    let size = Size(dollars * 100_000).to_string();
    cross_at(desk, loser, winner, &size, "105");
    cross_at(desk, winner, loser, &size, "95");
}

/// Has the venue seize what an account owes and drop the rest of its first claim.
pub fn settle_up(desk: &mut Desk, name: char) {
    let lien = desk.account(name).claims[0].lien;
    desk.release(name, lien, None).unwrap();
    desk.confirm(name, true);
}

pub fn risk_of(desk: &Desk, asset: AssetId) -> AssetRisk {
    desk.risk().assets.swap_remove(asset.index())
}

/// Every seizure that the venue has sent.
pub fn seized(desk: &Desk) -> Vec<(LienId, Amount)> {
    let seizure = |message: &Message| match *message {
        Message::Seize { lien, amount, .. } => Some((lien, amount)),
        _ => None,
    };
    desk.sent.iter().filter_map(seizure).collect()
}
