//! One price: what its reporters say, and whether it can be relied on.
//!
//! Two liars are most of three reports. So while some reporters are silent, the median is taken
//! only if nothing that they could say would move it far.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Doubt, MICRO, MarketStatus, Pause, Price, Rate, Refusal, Span, Stamp, VenueTerms};

use super::guard::Guard;
use crate::math::gap;

/// How far apart the lowest and the highest possible median of all reporters may be: 1%.
const SPREAD_MAX: Rate = Rate(10_000);

/// The price of one market or asset.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pricing {
    /// The price in force: the last accepted, except that it stands still while the venue is
    /// paused. Zero until a majority has reported.
    pub price: Price,
    /// The price that was in force when the last sweep ended.
    pub before: Price,
    doubt: Option<Doubt>,
    guard: Guard,
    /// When a majority last agreed, unless the venue has stopped since.
    heard: Option<Stamp>,
    /// The latest from each reporter that has sent one, oldest first.
    reports: Vec<Report>,
    /// Whether a report has arrived since the median was taken.
    unread: bool,
    /// The share that is backed, if it is an asset whose [reserve](crate::reserves) is short.
    #[borsh(skip)]
    pub backed: Option<Rate>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    pub seat: u8,
    pub price: Price,
    pub stamp: Stamp,
}

impl Default for Pricing {
    fn default() -> Self {
        Self::at(Price::ZERO)
    }
}

impl Pricing {
    /// A price that is too old until a majority reports.
    pub fn at(price: Price) -> Self {
        Self {
            price,
            before: price,
            doubt: Some(Doubt::Old),
            guard: Guard::starting(price, Stamp(0)),
            heard: None,
            reports: vec![],
            unread: false,
            backed: None,
        }
    }

    #[cfg(test)]
    pub fn sure(price: Price) -> Self {
        Self { doubt: None, ..Self::at(price) }
    }

    pub fn known_price(&self) -> Option<Price> {
        (self.price > Price::ZERO).then_some(self.price)
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.doubt
    }

    #[inline]
    pub fn in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether the price itself is in doubt, and not only what backs the asset.
    pub fn is_unsure(&self) -> bool {
        !matches!(self.doubt, None | Some(Doubt::ReserveShort { .. }))
    }

    /// The part of `price` that is backed. Only zero gives zero.
    pub fn backed_part(&self, price: Price) -> Price {
        let part = |backed: Rate| Price((price.wide() * backed.wide() / MICRO) as u64);
        self.backed.map_or(price, |it| part(it).max(price.min(Price(1))))
    }

    #[inline]
    pub fn is_missing(&self) -> bool {
        matches!(self.doubt, Some(Doubt::Old | Doubt::Halted))
    }

    /// Refuses to trade or pay at this price, which is that of `name`, while it is in doubt.
    #[inline]
    pub fn require_usable(&self, name: &str) -> Result<(), Refusal> {
        match self.doubt {
            None => Ok(()),
            Some(Doubt::Old) => Err(Refusal::PricesStale),
            Some(doubt) => Err(Refusal::PriceInDoubt { name: name.to_owned(), doubt }),
        }
    }

    /// The worse value for a long or a claim.
    pub fn low(&self) -> Price {
        match self.doubt {
            None => self.price,
            Some(Doubt::Suspect { reported }) => self.backed_part(self.price.min(reported)),
            Some(Doubt::ReserveShort { .. }) => self.backed_part(self.price),
            Some(Doubt::Old | Doubt::Halted) => Price::ZERO,
        }
    }

    /// The worse value for a short.
    pub fn high(&self) -> Price {
        let least = if self.is_missing() { self.price + self.price } else { self.price };
        self.guard.suspect().map_or(least, |reported| reported.max(least))
    }

    /// What the reporters last agreed on, if the price is in doubt.
    pub fn reported(&self) -> Price {
        self.doubt.and(self.guard.suspect()).unwrap_or(self.price)
    }

    /// The price, or what the reporters say if that is lower, less what a short reserve lacks.
    pub fn reported_low(&self) -> Price {
        self.backed_part(self.price.min(self.reported()))
    }

    /// The price in force, or a lower one that was accepted during a pause.
    pub fn accepted_low(&self) -> Price {
        self.price.min(self.guard.accepted)
    }

    /// The last price that was accepted, even if a pause keeps it out of force.
    pub fn accepted(&self) -> Price {
        self.guard.accepted
    }

    /// The last median, if it was held back, even if the price is old or halted.
    pub fn held_back(&self) -> Option<Price> {
        self.guard.suspect()
    }

    pub fn is_suspect(&self) -> bool {
        self.held_back().is_some()
    }

    pub fn has_suspect_rise(&self) -> bool {
        self.guard.suspect() > Some(self.price)
    }

    /// The lowest and the highest that the reporters have given reason to expect. A missing price may
    /// have a successor that waits, or reports that differ and still put the median on one side of it.
    pub fn expected_range(&self, now: Stamp, terms: &VenueTerms) -> [Price; 2] {
        let [mut low, mut high] = [self.reported_low(), self.price.max(self.reported())];
        if self.is_missing() {
            let mut prices = Vec::from_iter(self.recent_reports(now, terms));
            prices.sort_unstable();
            let (nth, accepted) = (terms.reporters.len() / 2, self.guard.accepted);
            low = low.min(self.backed_part(accepted.min(*prices.get(nth).unwrap_or(&accepted))));
            high = high.max(accepted).max(*prices.iter().nth_back(nth).unwrap_or(&high));
        }
        [low, high]
    }

    fn recent_reports(&self, now: Stamp, terms: &VenueTerms) -> impl Iterator<Item = Price> {
        let is_recent = move |it: &&Report| now.since(it.stamp) <= terms.price_age_max;
        self.reports.iter().filter(is_recent).map(|it| it.price)
    }

    /// Whether the accepted price has yet to come into force.
    pub fn is_behind(&self) -> bool {
        self.price != self.guard.accepted
    }

    /// When a majority last agreed, unless the venue has stopped since.
    pub fn heard(&self) -> Option<Stamp> {
        self.heard
    }

    /// Whether a majority has agreed on some price in the last `span`.
    pub fn was_heard_within(&self, span: Span, now: Stamp) -> bool {
        self.heard.is_some_and(|it| now.since(it) <= span)
    }

    /// Makes the price too old until a majority reports again.
    pub fn forget(&mut self) {
        self.reports.clear();
        self.heard = None;
        self.guard.interrupt();
    }

    /// Lets a suspect price around `price` through. Returns whether there is one.
    pub fn confirm(&mut self, price: Price) -> bool {
        self.guard.confirm(price)
    }

    /// The median of the reporters' latest prices, which a halt keeps from the mark.
    pub fn last_reported(&self) -> Option<Price> {
        let mut prices: Vec<_> = self.reports.iter().map(|report| report.price).collect();
        prices.sort_unstable();
        prices.get(prices.len().checked_sub(1)? / 2).copied()
    }

    /// Accepts a delisted market's last price.
    pub fn finish_at(&mut self, price: Price, now: Stamp) {
        self.guard = Guard::starting(price, now);
    }

    pub fn has_unread(&self) -> bool {
        self.unread
    }

    pub fn has_report_after(&self, seat: u8, stamp: Stamp) -> bool {
        self.reports.iter().any(|it| it.seat == seat && it.stamp > stamp)
    }

    pub fn hear(&mut self, report: Report) {
        self.reports.retain(|earlier| earlier.seat != report.seat);
        let place = self.reports.partition_point(|it| it.stamp <= report.stamp);
        self.reports.insert(place, report);
        self.unread = true;
    }

    /// Judges the median of any new reports. Returns whether it differs from the last.
    pub fn read(&mut self, now: Stamp, terms: &VenueTerms) -> bool {
        let Some((median, heard)) = self.take_median(now, terms) else { return false };
        let before = (self.guard.accepted, self.guard.suspect());
        self.heard = Some(heard);
        self.guard.judge(median, now);
        before != (self.guard.accepted, self.guard.suspect())
    }

    /// Notes the median of a halted market, for its worse values only. Returns whether it has moved.
    pub fn read_halted(&mut self, now: Stamp, terms: &VenueTerms) -> bool {
        let before = self.guard.suspect();
        if let Some((median, _)) = self.take_median(now, terms) {
            self.guard.note(median);
            // When the market reopens, its price is old until these reports have been judged.
            (self.heard, self.unread) = (None, true);
        }
        before != self.guard.suspect()
    }

    /// The median, and the stamp of the report that made a majority.
    fn take_median(&mut self, now: Stamp, terms: &VenueTerms) -> Option<(Price, Stamp)> {
        if !std::mem::take(&mut self.unread) {
            return None;
        }
        self.reports.retain(|report| now.since(report.stamp) <= terms.price_age_max);
        let majority = terms.reporters.len() / 2 + 1;
        let decisive = self.reports.iter().nth_back(majority - 1)?;
        let mut prices: Vec<_> = self.reports.iter().map(|report| report.price).collect();
        prices.sort_unstable();
        let (lowest, highest) = (prices[prices.len() - majority], prices[majority - 1]);
        let agreed = gap(lowest, highest).wide() * MICRO <= lowest.wide() * SPREAD_MAX.wide();
        let all_heard = prices.len() == terms.reporters.len();
        (agreed || all_heard).then(|| (prices[(prices.len() - 1) / 2], decisive.stamp))
    }

    /// Puts the accepted price in force, and returns the old one if it differs.
    pub fn advance(&mut self) -> Option<Price> {
        let old = std::mem::replace(&mut self.price, self.guard.accepted);
        (old != self.price).then_some(old)
    }

    /// Works out whether the price is in doubt, and returns whether the answer has changed.
    pub fn assess(
        &mut self,
        now: Stamp,
        age_max: Span,
        status: MarketStatus,
        pause: Option<Pause>,
    ) -> bool {
        let doubt = self.due_doubt(now, age_max, status, pause);
        let changed = std::mem::replace(&mut self.doubt, doubt) != doubt;
        if self.is_missing() {
            self.guard.interrupt();
        }
        changed
    }

    pub fn due_doubt(
        &self,
        now: Stamp,
        age_max: Span,
        status: MarketStatus,
        pause: Option<Pause>,
    ) -> Option<Doubt> {
        // Reports vouch for the accepted price, and not for one that has been left behind it.
        let is_left_behind = self.is_behind()
            && match pause {
                None => true,
                // An old price starts its hold again, and the repairs wait for that hold to end.
                Some(Pause::Restored) => !self.is_suspect(),
                // A short pause may trail the reports, but ends no doubt.
                Some(Pause::Sweep | Pause::WriteDown) => self.is_unsure(),
            };
        let is_old =
            self.price == Price::ZERO || !self.was_heard_within(age_max, now) || is_left_behind;
        match status {
            MarketStatus::Delisted if self.price == self.guard.accepted => None,
            MarketStatus::Delisted | MarketStatus::Halted => Some(Doubt::Halted),
            _ if is_old => Some(Doubt::Old),
            _ if let Some(reported) = self.guard.suspect() => Some(Doubt::Suspect { reported }),
            _ => self.backed.map(|backed| Doubt::ReserveShort { backed }),
        }
    }
}
