//! Prices in doubt: a far jump waits before it counts, nothing irreversible uses a price in doubt,
//! and new risk assumes its worse value.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::Book;
use super::links::Lean;
use super::margin::Scene;
use super::prices::Named;
use crate::report::{Findings, require};

/// A price this many times above or below a recent one is suspect.
const SUSPECT_FACTOR: i128 = 2;
/// It counts once it has been reported for this long,
const HOLD: Span = Span::seconds(60);
/// unless it is this many times off, which only the operators can confirm.
const FAR_FACTOR: i128 = 10;

/// An exported state gives neither a price that the operators have confirmed, nor a final price
/// that has yet to become the mark. This stands for either, until the price next moves.
pub const UNKNOWN_PRICE: Price = Price::ZERO;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    /// Each with the stamp since which the price may have been suspect.
    declared: BTreeMap<Priced, (Doubt, Stamp)>,
    recent: BTreeMap<Priced, Recent>,
    /// What the operators have confirmed, and the venue has yet to take as its price.
    confirmed: BTreeMap<Priced, Price>,
    final_prices: BTreeMap<MarketId, Price>,
    /// An exported state has no reports, so until this stamp some that count may be unknown.
    pub reports_unknown_until: Stamp,
    /// The lowest and highest reports of each price since it came into doubt, if the audit saw that.
    #[borsh(skip)]
    reported: BTreeMap<Priced, (Price, Price)>,
    /// When each doubt began, if the audit saw that.
    #[borsh(skip)]
    began: BTreeMap<Priced, Stamp>,
    /// During such a doubt: the units that have the old price, if known, for each owner who has locked more.
    #[borsh(skip)]
    pub held_before: BTreeMap<(AssetId, Key), Option<Amount>>,
}

/// The lowest and highest prices that were taken in one minute, and in the minute before.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Recent {
    minute: u64,
    ranges: [Option<(Price, Price)>; 2],
}

impl Recent {
    fn at(self, minute: u64) -> Self {
        match minute.saturating_sub(self.minute) {
            0 => self,
            1 => Self { minute, ranges: [None, self.ranges[0]] },
            _ => Self { minute, ranges: [None; 2] },
        }
    }

    fn allows(&self, price: Price) -> bool {
        let mut edges = self.ranges.iter().flatten().flat_map(|(low, high)| [*low, *high]);
        edges.all(|edge| is_within(price, edge, SUSPECT_FACTOR))
    }

    fn add(&mut self, price: Price) {
        let (low, high) = self.ranges[0].unwrap_or((price, price));
        self.ranges[0] = Some((low.min(price), high.max(price)));
    }
}

fn is_within(one: Price, other: Price, factor: i128) -> bool {
    one.wide() <= factor * other.wide() && other.wide() <= factor * one.wide()
}

fn may_hold_a_jump(doubt: Doubt) -> bool {
    matches!(doubt, Doubt::Suspect { .. } | Doubt::Halted)
}

impl Doubts {
    pub fn declare(&mut self, of: Priced, doubt: Option<Doubt>, now: Stamp) {
        let before = self.declared.remove(&of).filter(|(before, _)| may_hold_a_jump(*before));
        let since = before.map_or(now, |(_, since)| since);
        self.declared.extend(doubt.map(|doubt| (of, (doubt, since))));
    }

    pub fn note_reports(&mut self, prices: &[(Priced, Price)]) {
        for &(of, price) in prices {
            self.reported.entry(of).and_modify(|it| *it = (it.0.min(price), it.1.max(price)));
        }
    }

    pub fn operate(&mut self, operation: &Operation) {
        match *operation {
            Operation::ConfirmPrice { of, price } => _ = self.confirmed.insert(of, price),
            Operation::Delist { market, price } => _ = self.final_prices.insert(market, price),
            _ => {}
        }
    }

    pub fn of(&self, priced: Priced) -> Option<Doubt> {
        self.declared.get(&priced).map(|(doubt, _)| *doubt)
    }

    pub fn was_seen_to_begin(&self, priced: Priced) -> bool {
        self.of(priced).is_some() && self.began.contains_key(&priced)
    }

    /// The lowest that a price may have been reported at, if it was in doubt at `then` and still is.
    pub fn lowest_since(&self, priced: Priced, then: Stamp) -> Option<Price> {
        self.of(priced).filter(|_| self.began.get(&priced).is_none_or(|began| *began <= then))?;
        Some(self.reported.get(&priced).map_or(Price::ZERO, |(low, _)| *low))
    }

    pub fn any_is_old(&self) -> bool {
        self.declared.values().any(|(doubt, _)| *doubt == Doubt::Old)
    }

    pub fn any_is_suspect_or_old(&self) -> bool {
        self.declared.values().any(|(doubt, _)| matches!(doubt, Doubt::Suspect { .. } | Doubt::Old))
    }

    /// The assets that are declared to be in doubt for their reserves alone.
    pub fn short_reserves(&self) -> impl Iterator<Item = AssetId> {
        self.declared.iter().filter_map(|it| match it {
            (&Priced::Asset { asset }, (Doubt::ReserveShort { .. }, _)) => Some(asset),
            _ => None,
        })
    }

    /// Counts `price` among the lowest that an asset has had during its doubt.
    pub fn note_low(&mut self, of: Priced, price: Price) {
        self.reported.entry(of).and_modify(|it| it.0 = it.0.min(price));
    }

    pub fn final_price(&self, priced: Priced) -> Option<Price> {
        let Priced::Market { market } = priced else { return None };
        self.final_prices.get(&market).copied()
    }
}

impl Venue {
    pub(super) fn declare_doubt(&mut self, of: Priced, doubt: Option<Doubt>) {
        if matches!(doubt, None | Some(Doubt::Suspect { .. } | Doubt::ReserveShort { .. }))
            && self.doubts.final_price(of).is_none()
        {
            self.note_a_price();
        }
        if self.doubts.of(of).is_none() {
            self.doubts.began.insert(of, self.now.stamp);
        }
        if doubt.is_none() {
            self.doubts.reported.remove(&of);
            self.doubts.held_before.retain(|&(asset, _), _| of != Priced::Asset { asset });
        } else if self.doubts.of(of).is_none() && !self.lacks_reports() {
            self.doubts.reported.extend(self.reports.range(of).map(|range| (of, range)));
        }
        self.doubts.declare(of, doubt, self.now.stamp);
        self.note_backed_lows();
    }

    /// Only a price that is old or halted needs this event, and the reporters must have said as much.
    pub(super) fn check_held_back(&self, of: Priced, reported: Option<Price>, out: &mut Findings) {
        let is_missing = matches!(self.doubts.of(of), Some(Doubt::Old | Doubt::Halted));
        require!(
            out,
            is_missing,
            BadPrice,
            "{} is held back, and neither old nor halted",
            Named(of)
        );
        if let Some((price, &(low, high))) = reported.zip(self.doubts.reported.get(&of)) {
            require!(
                out,
                (low..=high).contains(&price),
                BadPrice,
                "{} is held back at {price}, and its reports are from {low} to {high}",
                Named(of)
            );
        }
    }

    /// Checks a move from `old`, and says whether it has to be the median of today's reports.
    pub(super) fn check_step(
        &mut self,
        priced: Priced,
        old: Price,
        new: Price,
        out: &mut Findings,
    ) -> bool {
        match (priced, self.doubts.final_price(priced)) {
            (Priced::Market { market }, Some(UNKNOWN_PRICE)) => {
                self.doubts.operate(&Operation::Delist { market, price: new })
            }
            _ if self.doubts.confirmed.get(&priced) == Some(&UNKNOWN_PRICE) => {
                self.doubts.operate(&Operation::ConfirmPrice { of: priced, price: new })
            }
            _ => {}
        }
        if let Some(last) = self.doubts.final_price(priced) {
            require!(
                out,
                new == last,
                BadPrice,
                "{} was delisted at {last}, not {new}",
                Named(priced)
            );
            return false;
        }
        let has_waited_long =
            self.may_have_waited(priced, new) && self.may_have_waited_long(priced);
        let (now, doubts) = (self.now.stamp, &mut self.doubts);
        let minute = now.0 / Span::seconds(60).0;
        let recent = doubts.recent.entry(priced).or_insert(Recent { minute, ranges: [None; 2] });
        *recent = recent.at(minute);
        let confirmed =
            doubts.confirmed.get(&priced).is_some_and(|it| is_within(new, *it, SUSPECT_FACTOR));
        let suspect = doubts.declared.get(&priced).filter(|(doubt, _)| may_hold_a_jump(*doubt));
        let held = suspect.is_some_and(|(_, since)| now.since(*since) >= HOLD);
        // Prices were accepted during a pause or a wait, with no event to say when.
        let unseen = self.block.resumed || has_waited_long;
        let is_usual =
            old == Price::ZERO || is_within(new, old, SUSPECT_FACTOR) && recent.allows(new);
        require!(
            out,
            is_usual
                || confirmed
                || unseen
                || held && is_within(new, old, FAR_FACTOR * SUSPECT_FACTOR),
            BadPrice,
            "{} went from {old} to {new}, which was suspect",
            Named(priced)
        );
        if !is_usual {
            doubts.confirmed.remove(&priced);
        }
        if confirmed || held || unseen {
            recent.ranges = [None; 2];
        }
        if !unseen {
            recent.add(new);
        }
        !(held || unseen)
    }

    pub(super) fn has_price_in_doubt(&self, book: &Book) -> bool {
        !self.doubts.declared.is_empty() && book.prices().any(|it| self.doubts.of(it).is_some())
    }

    /// Today's prices with those in doubt at their worse values for an account, if it has any.
    pub(super) fn worse_scene(&self, book: &Book) -> Option<Scene> {
        self.has_price_in_doubt(book).then(|| self.all_worse_for(book))
    }

    /// Today's prices with those in doubt at the worst that has been reported for an account.
    /// Unless `payer` is in doubt itself, an asset with no price counts nothing.
    pub(super) fn reported_scene(&self, book: &Book, payer: AssetId) -> Scene {
        let mut scene = self.world.scene.clone();
        let payer_is_sure = !self.is_in_doubt(Priced::Asset { asset: payer }, Lean::Surely);
        for (&priced, &(doubt, _)) in &self.doubts.declared {
            let is_dropped =
                payer_is_sure && matches!((priced, doubt), (Priced::Asset { .. }, Doubt::Old));
            let reported = self.doubts.reported.get(&priced).filter(|_| !is_dropped);
            let (low, high) = reported.copied().unwrap_or((Price::ZERO, Price::MAX));
            let price = scene.price_mut(priced);
            *price = if book.is_short_of(priced) { high.max(*price) } else { low.min(*price) };
        }
        scene
    }

    pub(super) fn has_any_doubt(&self) -> bool {
        !self.doubts.declared.is_empty()
    }

    /// Every price in doubt at its worse value for an account, whether it holds that or not.
    pub(super) fn all_worse_for(&self, book: &Book) -> Scene {
        let mut scene = self.world.scene.clone();
        for (&priced, &(doubt, _)) in &self.doubts.declared {
            let price = scene.price_mut(priced);
            *price = match (doubt, book.is_short_of(priced)) {
                (Doubt::Suspect { reported }, true) => reported.max(*price),
                (Doubt::Suspect { reported }, false) => {
                    self.backed_part(priced, reported.min(*price))
                }
                (Doubt::ReserveShort { .. }, _) => self.backed_part(priced, *price),
                (_, true) => Price(price.0.saturating_mul(2)),
                (_, false) => Price::ZERO,
            };
        }
        scene
    }
}
