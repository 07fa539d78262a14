//! A desk on the usual terms, and the steps that stories about losses share.
//!
//! Markets need 10% initial and 5% maintenance margin, start at 100 and charge no fees. `USD` has a
//! 2% haircut. `ALT` costs 1, and has a 20% haircut and a 2.5% conversion fee. The fund is empty.

use wire::*;

use crate::desk::*;

impl Desk {
    pub fn usual() -> Self {
        Self::usual_with(2, |_| {})
    }

    pub fn usual_with(markets: u16, change: impl FnOnce(&mut Deployment)) -> Self {
        Self::with(|it| {
            let market = |id| Market {
                taker_fee: Rate::ZERO,
                maker_fee: Rate::ZERO,
                ..Market::standard(MarketId(id), &format!("M{id}"))
            };
            it.markets = (0..markets).map(market).collect();
            it.assets[ALT.index()].haircut = n("0.2");
            change(it);
        })
    }

    pub fn join(&mut self, traders: &[(char, AssetId, &str)]) {
        traders.iter().for_each(|(name, asset, amount)| _ = self.lock(*name, *asset, amount));
    }

    pub fn cross_at(&mut self, market: MarketId, [buyer, seller]: [char; 2], size: &str, at: &str) {
        let order = |side| NewOrder::new(market, side, n(size), OrderKind::Limit { price: n(at) });
        self.place(seller, order(Side::Sell)).unwrap();
        assert_eq!(self.place(buyer, order(Side::Buy)).unwrap().1, n(size));
    }

    /// `loser` hands `winner` ten dollars for each of `size` contracts, and neither keeps a position.
    pub fn hand_over(&mut self, loser: char, winner: char, size: &str) {
        self.cross_at(BTC, [winner, loser], size, "95");
        self.cross_at(BTC, [loser, winner], size, "105");
    }

    /// Seizes what a trader owes, by way of a release, and confirms it.
    pub fn collect_from(&mut self, name: char) {
        self.release(name, self.account(name).claims[0].lien, Some("1")).unwrap();
        self.confirm(name, true);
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
        self.place('R', limit(Side::Sell, &(10 * count).to_string(), "100")).unwrap();
        self.block_after(PACE, crowd.map(|it| (it, place(market_order(Side::Buy, "10")))).collect());
        self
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

pub fn seconds(seconds: u64) -> Span {
    Span::seconds(seconds)
}
