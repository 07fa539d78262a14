//! Records to store, made without a ledger.

use wire::*;

pub const ADA: Key = Key([1; 32]);
pub const BOB: Key = Key([7; 32]);
pub const FERROW: LedgerId = LedgerId(1);

/// A venue with one market, and one collateral ledger with one asset.
pub fn deployment(id: u8) -> Deployment {
    let mut deployment = ledger::testing::deployment(1);
    deployment.markets[0].name = "BTC".into();
    deployment.assets[0].name = "FERRO".into();
    Deployment { id: DeploymentId([id; 16]), ..deployment }
}

/// The venue's block `number`, stamped that many seconds after 1970.
pub fn block(number: u64, events: Vec<Event>) -> (LedgerId, Record) {
    let block = Block { stamp: Stamp(number * 1_000_000), ..Block::default() };
    let effects = Effects { previous: number - 1, events, ..Effects::default() };
    (LedgerId::VENUE, Record { number, term: 1, block, effects })
}

/// A purchase of 2 at $100 that left `cash`.
pub fn fill(account: Key, realised: &str, fee: &str, cash: &str) -> Event {
    let fill = Fill {
        trade: None,
        client_id: None,
        market: MarketId(0),
        kind: FillKind::Order,
        order: Some(OrderId(9)),
        maker: false,
        size: Size::whole(2),
        price: Price::whole(100),
        notional: Usd::whole(200),
        fee: usd(fee),
        realised: usd(realised),
        position: Size::whole(2),
        cash: usd(cash),
    };
    Event::Fill { account, fill }
}

pub fn cash(account: Key, reason: CashReason, change: &str, cash: &str) -> Event {
    Event::Cash { account, reason, change: usd(change), cash: usd(cash) }
}

pub fn usd(text: &str) -> Usd {
    text.parse().unwrap()
}
