//! Prices: each is a median of its reporters', and nothing is decided on one that is too old.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use crate::report::{Findings, require};
use crate::wide::ZERO;

/// A price, as a finding names it.
pub struct Named(pub Priced);

/// One reporter's word on one price.
#[derive(BorshSerialize, BorshDeserialize)]
struct Quote {
    reporter: Key,
    stamp: Stamp,
    price: Price,
    /// The lowest and highest that it was during the block that last changed it.
    range: (Price, Price),
    /// How old it was at `stamp`, at the least. It is not saved.
    #[borsh(skip)]
    age: Span,
}

impl Quote {
    fn age_at(&self, now: Stamp) -> Span {
        Span(now.since(self.stamp).0.saturating_add(self.age.0))
    }
}

/// The reports that the venue has accepted.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Reports {
    now: Stamp,
    quotes: BTreeMap<Priced, Vec<Quote>>,
}

impl Reports {
    pub fn start_block(&mut self, now: Stamp) {
        self.now = now;
    }

    fn take(&mut self, reporter: Key, prices: &[(Priced, Price)], age: Span) {
        for &(priced, price) in prices {
            let (quotes, stamp) = (self.quotes.entry(priced).or_default(), self.now);
            match quotes.iter_mut().find(|quote| quote.reporter == reporter) {
                None => quotes.push(Quote { reporter, stamp, price, range: (price, price), age }),
                Some(quote) => {
                    let (low, high) =
                        if quote.stamp == stamp { quote.range } else { (quote.price, quote.price) };
                    let (range, age) =
                        ((low.min(price), high.max(price)), age.min(quote.age_at(stamp)));
                    *quote = Quote { reporter, stamp, price, range, age };
                }
            }
        }
    }

    /// The range of each reporter's recent quote. A block may move a price before or after it
    /// takes its own reports, so either will do.
    fn recent(&self, priced: Priced, terms: &VenueTerms) -> impl Iterator<Item = (Price, Price)> {
        let quotes = self.quotes.get(&priced).into_iter().flatten();
        let counts = |quote: &&Quote| {
            quote.age_at(self.now) <= terms.price_age_max
                && terms.reporters.contains(&quote.reporter)
        };
        let range = |quote: &Quote| {
            if quote.stamp == self.now { quote.range } else { (quote.price, quote.price) }
        };
        quotes.filter(counts).map(range)
    }

    /// The lowest and highest of the reporters' latest words, however old.
    pub fn range(&self, priced: Priced) -> Option<(Price, Price)> {
        let ranges = self.quotes.get(&priced)?.iter().map(|quote| quote.range);
        ranges.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    }

    /// The stamp of the block that brought the latest report.
    pub fn last_arrival(&self, of: Priced) -> Option<Stamp> {
        self.quotes.get(&of)?.iter().map(|it| it.stamp).max()
    }

    /// The least age that each reporter's latest word will have at `then`.
    pub fn ages(&self, of: Priced, then: Stamp, terms: &VenueTerms) -> impl Iterator<Item = Span> {
        let quotes = self.quotes.get(&of).into_iter().flatten();
        quotes.filter(|it| terms.reporters.contains(&it.reporter)).map(move |it| it.age_at(then))
    }

    pub fn is_fresh(&self, priced: Priced, terms: &VenueTerms) -> bool {
        self.recent(priced, terms).count() > terms.reporters.len() / 2
    }

    /// Whether the silent reporters could move the median by at most 1%, so that the venue has no
    /// reason to wait for them.
    pub fn is_settled(&self, priced: Priced, terms: &VenueTerms) -> bool {
        let mut prices: Vec<_> = self.recent(priced, terms).map(|(_, high)| high).collect();
        prices.sort();
        let nth = terms.reporters.len() / 2;
        let ends = prices.iter().nth_back(nth).zip(prices.get(nth));
        ends.is_some_and(|(low, high)| is_close(*low, *high))
    }

    /// The recent reports that the venue may take for their median.
    pub fn medians(&self, priced: Priced, terms: &VenueTerms) -> impl Iterator<Item = Price> {
        let prices = self.recent(priced, terms).flat_map(|(low, high)| [low, high]);
        prices.filter(move |price| self.supports(priced, *price, terms))
    }

    /// Whether `price` is in the middle of the reports, and within 1% of what a majority of all the
    /// reporters allow on either side. No minority can then have chosen it. Once all are heard, half
    /// are enough below it, since the median of an even number is the lower of the middle two.
    pub fn supports(&self, priced: Priced, price: Price, terms: &VenueTerms) -> bool {
        let majority = terms.reporters.len() / 2 + 1;
        let count = |wanted: &dyn Fn(Price, Price) -> bool| {
            self.recent(priced, terms).filter(|(low, high)| wanted(*low, *high)).count()
        };
        let is_lower_median = count(&|_, _| true) == terms.reporters.len()
            && 2 * count(&|low, _| low <= price) >= terms.reporters.len()
            && count(&|_, high| high >= price) >= majority;
        count(&|low, _| low <= price).min(count(&|_, high| high >= price)) >= majority.div_ceil(2)
            && (is_lower_median || count(&|low, _| is_close(price, low)) >= majority)
            && count(&|_, high| is_close(high, price)) >= majority
    }
}

/// Whether `high` is at most 1% above `low`.
fn is_close(low: Price, high: Price) -> bool {
    100 * high.wide() <= 101 * low.wide()
}

impl Venue {
    /// Checks a timed report that was accepted, and returns the prices in it that count.
    pub(super) fn check_report(
        &self,
        reporter: Key,
        prices: impl Iterator<Item = (Priced, Price)>,
        echo: Echo,
        done: &Done,
        out: &mut Findings,
    ) -> Vec<(Priced, Price)> {
        let is_past = echo.term <= self.now.term && echo.stamp <= self.now.stamp;
        require!(out, is_past, BadPrice, "a report that echoes a later block was accepted");
        let age = self.now.stamp.since(echo.stamp);
        let is_recent = age <= self.world.terms.price_age_max;
        require!(out, is_recent, BadPrice, "a report that was {age} old was accepted");

        let listed = BTreeSet::from_iter(self.world.priced());
        let (good, bad): (Vec<_>, Vec<_>) = prices.partition(|(of, price)| {
            listed.contains(of) && *price > Price::ZERO && *price <= Price::MAX
        });
        let skipped = if let Done::PartlyReported { skipped } = done { &skipped[..] } else { &[] };
        let mut overtaken = BTreeMap::<Priced, i32>::new();
        skipped.iter().for_each(|of| *overtaken.entry(*of).or_default() += 1);
        bad.iter().for_each(|(of, _)| *overtaken.entry(*of).or_default() -= 1);
        overtaken.retain(|_, count| *count != 0);
        for (&of, &count) in &overtaken {
            let mut quotes = self.reports.quotes.get(&of).into_iter().flatten();
            let is_right = count > 0
                && (self.lacks_reports()
                    || quotes.any(|it| it.reporter == reporter && it.stamp > echo.stamp));
            require!(
                out,
                is_right,
                BadPrice,
                "a report on {} was wrongly skipped or taken",
                Named(of)
            );
        }
        good.into_iter().filter(|(of, _)| !overtaken.contains_key(of)).collect()
    }

    pub fn reporters(&self) -> &[Key] {
        &self.world.terms.reporters
    }

    pub(super) fn take_report(&mut self, reporter: Key, prices: Vec<(Priced, Price)>, seen: Stamp) {
        self.reports.take(reporter, &prices, self.now.stamp.since(seen));
        self.doubts.note_reports(&prices);
        self.vouch(&prices);
    }

    pub(super) fn move_prices(
        &mut self,
        markets: &[MarketPrice],
        assets: &[AssetPrice],
        out: &mut Findings,
    ) {
        let is_first = |asset: &AssetPrice| self.world.scene.price(asset.asset) == Price::ZERO;
        let are_first = markets.is_empty() && assets.iter().all(is_first);
        // A closed venue takes an asset's first price, which its ledger's repair needs.
        if !(are_first && self.version >= Version::V6 && self.sweep.pause == Some(Pause::Restored))
        {
            self.require_running("a move of prices", out);
        }
        self.note_unit_credits();
        for (priced, price) in priced(markets, assets) {
            self.check_return(priced, out);
            let old = std::mem::replace(self.world.scene.price_mut(priced), price);
            let is_median = self.is_v1() || self.check_step(priced, old, price, out);
            require!(
                out,
                !is_median
                    || self.lacks_reports()
                    || self.may_have_waited(priced, price)
                    || self.reports.supports(priced, price, &self.world.terms),
                BadPrice,
                "{price} is not the median of recent reports on {}",
                Named(priced)
            );
            if let Priced::Market { market } = priced {
                // A market's first price is also its first anchor.
                self.sweep.leave(market, if old == Price::ZERO { price } else { old }, ZERO);
                self.orders.leave_mark(market, old);
                self.note_premium(market);
            }
        }
        self.past.remember(self.now.number, &self.world.scene);
    }

    /// Whether the venue has had time to read that every reporter puts an asset below its price.
    pub(super) fn is_known_to_be_cheaper(&self, asset: AssetId) -> bool {
        let (of, terms) = (Priced::Asset { asset }, &self.world.terms);
        let is_lower = |it: &&Quote| {
            it.price < self.world.scene.price(asset)
                && self.now.stamp.since(it.stamp) >= self.world.protocol.pace
                && it.age_at(self.now.stamp) <= terms.price_age_max
                && terms.reporters.contains(&it.reporter)
        };
        let lower = self.reports.quotes.get(&of).into_iter().flatten().filter(is_lower);
        self.doubts.of(of).is_none() && lower.count() == terms.reporters.len()
    }

    pub(super) fn lacks_reports(&self) -> bool {
        self.now.stamp <= self.doubts.reports_unknown_until
    }

    pub(super) fn require_fresh(&self, priced: Priced, purpose: &str, out: &mut Findings) {
        let is_reported = self.lacks_reports()
            || self.reports.is_fresh(priced, &self.world.terms)
            || self.doubts.final_price(priced).is_some();
        if let Some(doubt) = self.doubts.of(priced).or((!is_reported).then_some(Doubt::Old)) {
            out.violate(
                crate::Check::BadPrice,
                format_args!(
                    "{purpose} went ahead while the price of {} was {doubt}",
                    Named(priced)
                ),
            );
        }
    }

    /// Requires fresh marks for all of an account's positions.
    pub(super) fn require_fresh_marks(&self, account: Key, purpose: &str, out: &mut Findings) {
        for position in self.book(account).positions() {
            self.require_fresh(Priced::Market { market: position.market }, purpose, out);
        }
    }
}

pub fn priced(
    markets: &[MarketPrice],
    assets: &[AssetPrice],
) -> impl Iterator<Item = (Priced, Price)> {
    let markets = markets.iter().map(|it| (Priced::Market { market: it.market }, it.price));
    markets.chain(assets.iter().map(|it| (Priced::Asset { asset: it.asset }, it.price)))
}

impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Priced::Market { market } => write!(f, "market {market}"),
            Priced::Asset { asset } => write!(f, "asset {asset}"),
        }
    }
}
