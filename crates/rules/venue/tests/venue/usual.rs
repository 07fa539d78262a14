//! A desk on the default terms: 10% initial and 5% maintenance margin, though still without fees.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

/// Both cost 1, and have a 20% haircut and a 2.5% conversion fee.
pub const FERRO: AssetId = ALT;
pub const QUILL: AssetId = USD2;

pub fn usual() -> Desk {
    usual_with(2, |_| {})
}

/// The same with margins of 5% and 2.5%.
pub fn usual_at_high_leverage() -> Desk {
    usual_with(2, |deployment| {
        for market in &mut deployment.markets {
            (market.initial_margin, market.maintenance_margin) = (n("0.05"), n("0.025"));
        }
    })
}

pub fn usual_with(markets: u16, change: impl FnOnce(&mut Deployment)) -> Desk {
    Desk::with(|deployment| {
        let market = |id| Market {
            taker_fee: Rate::ZERO,
            maker_fee: Rate::ZERO,
            ..Market::standard(MarketId(id), &format!("M{id}"))
        };
        deployment.markets = (0..markets).map(market).collect();
        for asset in [FERRO, QUILL] {
            let asset = &mut deployment.assets[asset.index()];
            (asset.haircut, asset.conversion_fee) = (n("0.2"), n("0.025"));
        }
        change(deployment);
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

impl Desk {
    pub fn join(&mut self, traders: &[(char, AssetId, &str)]) {
        traders.iter().for_each(|(name, asset, amount)| _ = self.lock(*name, *asset, amount));
    }

    /// `X` has 1,500 and is long 100 against the rich `S`, so it runs out at 85.
    pub fn with_thin_long(mut self) -> Self {
        self.join(&[('X', USD, "1500"), ('S', USD, "100000")]);
        self.cross('X', 'S', "100");
        self
    }

    /// Each of `count` traders locks `amount`, and is long 10 against the rich `R`.
    pub fn with_crowd(mut self, count: usize, amount: &str) -> Self {
        self.shadow = None;
        let crowd = ('\u{10000}'..).take(count).map(key);
        crowd.clone().for_each(|it| _ = self.queue_lock(it, USD, n(amount), DAY));
        self.lock('R', USD, "10000000");
        self.place('R', limit(Sell, &(10 * count).to_string(), "100")).unwrap();
        self.block_after(PACE, crowd.map(|it| (it, place(market_order(Buy, "10")))).collect());
        self
    }

    /// Lets time pass, and confirms each of `A`'s seizures that is on a fresh link.
    pub fn pass(&mut self, span: Span) {
        let end = self.now.after(span);
        while self.now < end {
            self.wait(end.since(self.now).min(Span::seconds(10)));
            self.finish_work();
            for Seizure { id, lien, .. } in self.account('A').seizures {
                if self.fresh[lien.ledger.index() - 1] {
                    let result = Message::SeizureResult { seizure: id, executed: true };
                    self.inbox.push((lien.ledger, result));
                }
            }
            self.tick();
        }
    }

    /// Runs one block at these marks, and confirms nothing.
    pub fn report_marks(&mut self, marks: &[&str]) {
        self.marks.iter_mut().zip(marks).for_each(|(mark, text)| *mark = n(text));
        self.tick();
    }

    pub fn report_price(&mut self, asset: AssetId, price: &str) {
        self.prices[asset.index()] = n(price);
        self.tick();
    }

    pub fn set_status(&mut self, market: MarketId, status: MarketStatus) {
        self.operate(Operation::SetMarketStatus { market, status }).unwrap();
    }

    /// What a trader would have left if all its claims were seized.
    pub fn solvency(&self, name: char) -> Usd {
        let (account, assets) = (self.account(name), self.listings().assets);
        let fetch = |claim: &Claim| {
            let ListedAsset { asset, price, .. } = &assets[claim.asset.index()];
            let kept = MICRO - asset.conversion_fee.wide();
            Usd(claim.amount.wide() * price.unwrap().wide() * kept / (MICRO * MICRO))
        };
        account.margin.balance + account.claims.iter().map(fetch).sum()
    }

    /// The mark of `BTC`, and any doubt about it.
    pub fn btc(&self) -> (Price, Option<Doubt>) {
        let listed = &self.listings().markets[BTC.index()];
        (listed.mark.unwrap(), listed.doubt)
    }
}

pub fn suspect(reported: &str) -> Option<Doubt> {
    Some(Doubt::Suspect { reported: n(reported) })
}
