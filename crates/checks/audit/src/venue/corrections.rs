//! From version 6 a write-down goes by marks in doubt, and is corrected when they return. Those who had a
//! gain or a position in doubt then share its loss as they would have at the returning marks.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// Beyond this many pending write-downs, the two oldest are corrected as one.
const PENDING_MAX: usize = 8;

/// An export has no shares. So an audit that starts from one checks only that a correction returns
/// what it takes, to accounts that gave it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Corrections {
    /// Oldest first.
    pending: Vec<Pending>,
    /// When the last write-down began that the audit saw under these rules.
    last: Option<Stamp>,
    /// Whether a write-down was half done as the rules changed.
    has_gaps: bool,
    /// What the sweep of the returning marks has let each bankrupt off.
    forgiven: BTreeMap<Key, Wide>,
    moving: Option<Moving>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Pending {
    began: Stamp,
    marks: BTreeMap<MarketId, Price>,
    shares: BTreeMap<Key, Share>,
    /// How far the venue's rounding may put its sums from these.
    rounding: Wide,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Share {
    balance: Wide,
    proceeds: Wide,
    given: Wide,
    sizes: Vec<(MarketId, Wide)>,
}

/// A correction whose cash has yet to move.
#[derive(BorshSerialize, BorshDeserialize)]
struct Moving {
    to_take: Wide,
    to_return: Wide,
    /// If the shares are known: the most that each account may give, or get if that is negative.
    limits: Option<BTreeMap<Key, Wide>>,
    rounding: Wide,
}

/// What the returning marks change for one account.
#[derive(Default)]
struct Due {
    change: Wide,
    won: Wide,
}

impl Pending {
    /// Each one's part of all that was given, in the order of `shares`.
    fn dues(&self) -> Vec<Wide> {
        let mut loss: Wide = self.shares.values().map(|it| it.given).sum();
        let mut dues = vec![ZERO; self.shares.len()];
        let gain: fn(&Share) -> Wide = |it| (it.balance - it.proceeds).max(ZERO);
        for part in [gain, |it| it.balance.clamp(ZERO, it.proceeds)] {
            let all: Wide = self.shares.values().map(part).sum();
            let taken = loss.min(all);
            for (due, share) in dues.iter_mut().zip(self.shares.values()).filter(|_| taken > ZERO) {
                *due += part(share).share(taken, all);
            }
            loss -= taken;
        }
        dues
    }

    /// Shares its loss again at the `returned` marks, and adds the differences to `all`.
    fn correct(&mut self, returned: &BTreeMap<MarketId, Price>, all: &mut BTreeMap<Key, Due>) {
        let before = self.dues();
        for (account, share) in &mut self.shares {
            let results = share.sizes.iter().filter_map(|(market, size)| {
                Some(size.times(*returned.get(market)?) - size.times(*self.marks.get(market)?))
            });
            let (due, won) = (all.entry(*account).or_default(), results.sum());
            share.balance += won - due.change;
            due.won = due.won.max(won);
        }
        let after = self.dues();
        for ((account, share), (before, after)) in
            self.shares.iter_mut().zip(before.into_iter().zip(after))
        {
            share.given += after - before;
            all.entry(*account).or_default().change += after - before;
        }
        self.marks.retain(|market, _| !returned.contains_key(market));
    }

    fn absorb(&mut self, earlier: Self) {
        self.rounding += earlier.rounding;
        for (account, old) in earlier.shares {
            let given = old.given;
            let add =
                |it: &mut Share| (it.balance, it.given) = (it.balance + given, it.given + given);
            self.shares.entry(account).and_modify(add).or_insert(old);
        }
    }
}

impl Corrections {
    pub(super) fn is_moving(&self) -> bool {
        self.moving.is_some()
    }

    /// Notes what an account gives to the write-down that `began` then.
    pub(super) fn note_given(&mut self, began: Option<Stamp>, account: Key, given: Wide) {
        self.has_gaps |= self.last != began;
        let pending = self.pending.last_mut().filter(|it| Some(it.began) == began);
        if let Some(share) = pending.and_then(|it| it.shares.get_mut(&account)) {
            share.given += given;
        }
    }

    pub(super) fn note_repaid(&mut self, account: Key, repaid: Wide, of: Wide) {
        for share in self.pending.iter_mut().filter_map(|it| it.shares.get_mut(&account)) {
            share.given -= share.given.share(repaid, of.max(Wide(1)));
        }
    }
}

impl Venue {
    pub fn corrections(&self) -> &Corrections {
        &self.corrections
    }

    pub fn read_corrections(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        Corrections::deserialize(bytes).map(|it| self.corrections = it)
    }

    /// Notes the balances that a write-down goes by, unless it has only turned from gains to proceeds.
    pub(super) fn note_shares(&mut self, began: Stamp, rounding: Wide) {
        if self.corrections.last.replace(began) == Some(began) {
            return;
        }
        let (mut marks, mut shares) = (BTreeMap::new(), BTreeMap::new());
        for (account, book) in &self.accounts {
            let unsure = book.positions().filter(|it| self.is_mark_in_doubt(it.market));
            let sizes = Vec::from_iter(unsure.map(|it| (it.market, wide(it.size))));
            marks.extend(sizes.iter().map(|(market, _)| (*market, self.world.scene.mark(*market))));
            let (balance, proceeds) =
                (self.world.now().standing(book).balance(), self.proceeds.of(*account));
            if *account != Key::FUND && (balance > ZERO || !sizes.is_empty()) {
                shares.insert(*account, Share { balance, proceeds, given: ZERO, sizes });
            }
        }
        let pending = &mut self.corrections.pending;
        pending.extend((!marks.is_empty()).then_some(Pending { began, marks, shares, rounding }));
        if pending.len() > PENDING_MAX {
            let oldest = pending.remove(0);
            pending[0].absorb(oldest);
        }
    }

    fn is_mark_in_doubt(&self, market: MarketId) -> bool {
        self.doubts.of(Priced::Market { market }).is_some()
    }

    /// A market whose mark has returned, and for which a write-down has yet to be corrected.
    fn uncorrected(&self) -> Option<MarketId> {
        let mut markets = self.corrections.pending.iter().flat_map(|it| it.marks.keys()).copied();
        markets.find(|market| !self.is_mark_in_doubt(*market))
    }

    pub(super) fn note_forgiven(&mut self, account: Key, shortfall: Usd) {
        if self.uncorrected().is_some() {
            let forgiven = self.corrections.forgiven.entry(account).or_default();
            *forgiven = wide(shortfall).max(*forgiven);
        }
    }

    /// The least of an account's cash that a transfer must leave for the pending corrections.
    pub(super) fn kept_for_corrections(&self, account: Key) -> Wide {
        // One that has no claim may have closed and lost its share.
        let given = self.write_downs.given_by(account);
        let is_known = given > ZERO && self.knows_proceeds() && !self.corrections.has_gaps;
        if !is_known || !self.version.has(Change::TransfersAwaitCorrections) {
            return ZERO;
        }
        let gain =
            self.world.now().standing(self.book(account)).balance() - self.proceeds.of(account);
        let kept = |pending: &Pending| {
            let own = pending.shares.get(&account)?;
            let most =
                (own.balance - own.proceeds - own.given).min(self.write_downs.owed() - given);
            Some(most.min(gain) - pending.rounding * Wide(8))
        };
        self.corrections.pending.iter().filter_map(kept).fold(ZERO, Wide::max)
    }

    pub(super) fn start_correction(
        &mut self,
        markets: &[MarketId],
        value: Usd,
        out: &mut Findings,
    ) {
        self.require_all_repaid(out);
        self.require_all_moved(out);
        let is_paused = self.sweep.pause == Some(Pause::WriteDown);
        // In its own pause, a doubt may be younger than the correction.
        if let Some(market) = markets.iter().find(|it| !is_paused && self.is_mark_in_doubt(**it)) {
            let cause = format_args!("a correction went by market {market}, which is in doubt");
            out.violate(crate::Check::WrongWriteDown, cause);
        }
        let returned =
            BTreeMap::from_iter(markets.iter().map(|it| (*it, self.world.scene.mark(*it))));
        let (mut dues, mut rounding) = (BTreeMap::new(), ZERO);
        for pending in &mut self.corrections.pending {
            pending.correct(&returned, &mut dues);
            // Each share is rounded as it is given, repaid and corrected.
            pending.rounding += Wide(pending.shares.len() as i128);
            rounding += pending.rounding * Wide(8);
        }
        self.corrections.pending.retain(|it| !it.marks.is_empty());

        let forgiven = std::mem::take(&mut self.corrections.forgiven);
        let (mut limits, mut surely_taken, mut surely_returned) = (BTreeMap::new(), ZERO, ZERO);
        for (account, Due { change, won }) in dues {
            let (book, given) = (self.book(account), self.write_downs.given_by(account));
            let balance = self.world.now().standing(book).balance();
            let limit = if change > ZERO {
                // One that has neither a claim nor a position may have closed and lost its share.
                if given > ZERO || won > ZERO {
                    surely_taken += change.min(balance - self.proceeds.of(account)).max(ZERO);
                }
                // A late seizure may have cut the balance since the venue looked.
                if is_paused { change } else { change.min(balance.max(won)).max(ZERO) }
            } else {
                let forgiven = forgiven.get(&account).copied().unwrap_or(ZERO);
                let refund = match self.version.has(Change::BankruptsPassOnWriteDowns) {
                    true => (-change - forgiven).min(given),
                    false => (-change).min(given) - forgiven,
                };
                surely_returned += refund.max(ZERO);
                -refund.max(ZERO)
            };
            limits.insert(account, limit);
        }
        let (value, least) = (wide(value), surely_taken.min(surely_returned));
        let is_known = self.knows_proceeds() && !self.corrections.has_gaps;
        out.count().unchecked += u64::from(!is_known);
        require!(
            out,
            !is_known || value + rounding >= least,
            WrongWriteDown,
            "a correction moves ${value}, and ${least} is due"
        );
        let limits = is_known.then_some(limits);
        self.corrections.moving =
            (value > ZERO).then_some(Moving { to_take: value, to_return: value, limits, rounding });
    }

    /// Checks that the correction under way has `taken` from an account. A refund is negative.
    pub(super) fn correct(&mut self, account: Key, taken: Wide, out: &mut Findings) {
        let Some(moving) = &mut self.corrections.moving else { return };
        moving.to_take -= taken.max(ZERO);
        moving.to_return += taken.min(ZERO);
        let limit = moving.limits.as_mut().map_or(taken, |it| it.remove(&account).unwrap_or(ZERO));
        let allowed = limit.min(ZERO) - moving.rounding..=limit.max(ZERO) + moving.rounding;
        let given = self.write_downs.given.remove(&account).unwrap_or(ZERO) + taken;
        require!(
            out,
            allowed.contains(&taken) && given >= ZERO,
            WrongWriteDown,
            "a correction took ${taken} from {account}, whose share changed by ${limit}"
        );
        self.write_downs.given.extend((given > ZERO).then_some((account, given)));
        self.corrections.moving.take_if(|it| (it.to_take, it.to_return) == (ZERO, ZERO));
    }

    fn require_all_moved(&mut self, out: &mut Findings) {
        if let Some(Moving { to_take, to_return, .. }) = self.corrections.moving.take() {
            let cause =
                format_args!("a correction left ${to_take} to take, and ${to_return} to return");
            out.violate(crate::Check::WrongWriteDown, cause);
        }
    }

    /// Ends a block. Nothing may trade at a returning mark before its correction. Only an operator's
    /// command can end a doubt later than that in a block, and it does not move the mark.
    pub(super) fn watch_corrections(&mut self, events: &[Event], out: &mut Findings) {
        if self.sweep.pause.is_some() {
            return;
        }
        self.require_all_moved(out);
        let was_operated = || events.iter().any(|it| matches!(it, Event::Operated { .. }));
        if let Some(market) = self.uncorrected().filter(|_| !was_operated()) {
            let cause = format_args!("the mark of market {market} returned with no correction");
            out.violate(crate::Check::WrongWriteDown, cause);
            self.corrections.pending.clear();
        }
    }
}
