//! The margin that lapses may free. Only credit that an account has used counts, and only once.
//!
//! The audit cannot see each time that the venue looks at an account, so it keeps an upper bound:
//! units count as used whenever they may have been.

use wire::*;

use super::Venue;
use super::account::Held;
use super::links::Lean;
use super::margin::{Counting, slot};
use crate::Map;
use crate::wide::{Wide, ZERO, wide};

/// It is not saved or exported, so earlier locks count as used.
#[derive(Default)]
pub struct Unused {
    /// The units of each asset that an account has surely not used.
    units: Map<Key, Map<AssetId, Wide>>,
    /// The highest that the bound on each ledger has been. Any claim that it passed may have lapsed.
    highest: Vec<Height>,
    /// The most credit that `MANY` units of each asset gave in this period, and in the one before.
    /// The venue may have fixed a margin to free at any of those prices.
    credits: [Map<AssetId, Wide>; 2],
    period: u64,
}

/// Enough units that rounding their credit loses nothing that matters.
const MANY: Amount = Amount(1_000_000_000_000_000_000);

impl Unused {
    pub fn follow(&mut self, bounds: &[Bound]) {
        for (place, bound) in bounds.iter().enumerate() {
            let highest = slot(&mut self.highest, place);
            *highest = bound.upper.unwrap_or_default().max(*highest);
        }
    }

    fn of(&self, account: Key, asset: AssetId) -> Wide {
        self.units.get(&account).and_then(|it| it.get(&asset)).copied().unwrap_or(ZERO)
    }

    fn set(&mut self, account: Key, asset: AssetId, units: Wide) {
        let all = self.units.entry(account).or_default();
        all.insert(asset, units);
        all.retain(|_, units| *units > ZERO);
        if all.is_empty() {
            self.units.remove(&account);
        }
    }
}

/// The units of each asset in some claims.
fn units_in<'a>(claims: impl Iterator<Item = &'a Held>) -> Map<AssetId, Wide> {
    let mut units = Map::<AssetId, Wide>::default();
    for claim in claims {
        *units.entry(claim.asset).or_default() += wide(claim.amount);
    }
    units
}

impl Venue {
    /// Must be called before any price or haircut changes. A period is a seizure window long.
    pub(super) fn note_unit_credits(&mut self) {
        let (period, it) =
            (self.now.stamp.0 / self.world.protocol.seizure_window.0, &mut self.unused);
        for _ in 0..period.saturating_sub(it.period).min(2) {
            it.credits = [Map::default(), std::mem::take(&mut it.credits[0])];
        }
        it.period = period;
        for asset in self.world.assets() {
            let most = it.credits[0].entry(asset).or_default();
            *most = self.world.now().after_haircut(asset, MANY).max(*most);
        }
    }

    /// The most credit that `amount` may have had when it lapsed.
    pub(super) fn lapsed_credit(&self, asset: AssetId, amount: Amount) -> Wide {
        let earlier =
            self.unused.credits.iter().filter_map(|it| it.get(&asset)).filter(|_| self.is_v3());
        let earlier = earlier.map(|credit| credit.share(wide(amount), wide(MANY)));
        earlier.fold(self.world.now().after_haircut(asset, amount), Wide::max)
    }

    /// The most credit that an account had used, of some of its claims.
    fn used_credit<'a>(&self, account: Key, claims: impl Iterator<Item = &'a Held>) -> Wide {
        let credit = |(asset, units): (AssetId, Wide)| {
            let used = (units - self.unused.of(account, asset)).max(ZERO);
            self.lapsed_credit(asset, Amount(used.0 as u64))
        };
        units_in(claims).into_iter().map(credit).sum()
    }

    /// Whether an account has a lapsed claim, and has lost by its lapses something that it may have
    /// used: credit, or the cash from a seizure that may be late.
    pub(super) fn has_used_lapse(&self, account: Key) -> bool {
        let (book, now) = (self.book(account), self.world.now());
        self.used_credit(account, now.lapsed_claims(book)) > ZERO
            || now.has_lapsed_claim(book) && now.doubtful_cash(book, Counting::Credit) > ZERO
    }

    /// The most margin that an account's lapses may still free.
    pub(super) fn margin_to_free(&self, account: Key) -> Wide {
        let lapsed = self.world.now().lapsed_claims(self.book(account));
        let counted = lapsed.filter(|it| !self.is_excused(it.lien, it.expiry, Lean::Surely));
        self.lapses.carried(account) + self.used_credit(account, counted)
    }

    /// Once used credit may have lapsed, the account's other claims may have stood in for it. This
    /// must be called before its claims change, and before a close is judged.
    pub(super) fn let_unused_stand_in(&mut self, account: Key) {
        if !self.unused.units.contains_key(&account) || !self.book(account).has_positions() {
            return;
        }
        let window = self.world.protocol.window();
        let may_have_lapsed = |it: &Held| {
            let highest = self.unused.highest.get(it.lien.ledger.index());
            highest.is_some_and(|highest| highest.until(it.expiry) <= window)
        };
        let lapsed = self.book(account).claims.expiring(may_have_lapsed);
        if self.lapses.carried(account).max(self.used_credit(account, lapsed)) > ZERO {
            self.unused.units.remove(&account);
        }
    }

    pub(super) fn add_unused(&mut self, account: Key, asset: AssetId, amount: Amount) {
        self.unused.set(account, asset, self.unused.of(account, asset) + wide(amount));
    }

    /// Takes `amount` that leaves a claim from the unused units first, and returns the rest.
    pub(super) fn take_unused(&mut self, account: Key, asset: AssetId, amount: Amount) -> Amount {
        let unused = self.unused.of(account, asset);
        if unused > ZERO {
            self.unused.set(account, asset, unused - wide(amount));
        }
        Amount((wide(amount) - unused).max(ZERO).0 as u64)
    }

    /// Follows a seizure from a claim that has not lapsed, which takes used units first.
    pub(super) fn seize_used_first(&mut self, account: Key, asset: AssetId) {
        let unused = self.unused.of(account, asset);
        if unused > ZERO {
            let claims = self.book(account).claims.iter().filter(|it| it.asset == asset);
            let left = claims.map(|it| wide(it.amount)).sum();
            self.unused.set(account, asset, unused.min(left));
        }
    }

    /// The account has taken new risk or withdrawn, with all the credit that it has.
    pub(super) fn use_credit(&mut self, account: Key) {
        self.lapses.forget_freed(account);
        self.let_unused_stand_in(account);
        let Some(unused) = self.unused.units.remove(&account) else { return };
        for (asset, units) in unused {
            let (book, now) = (self.book(account), self.world.now());
            let creditless = match now.after_haircut(asset, MANY) {
                ZERO => units_in(book.claims.iter()),
                _ => units_in(now.lapsed_claims(book)),
            };
            let left = creditless.get(&asset).map_or(ZERO, |it| units.min(*it));
            self.unused.set(account, asset, left);
        }
    }
}
