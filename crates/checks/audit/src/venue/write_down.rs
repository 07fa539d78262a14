//! Write-downs: a real deficit is taken from the positive balances in proportion, and repaid to
//! them from what the fund can spare.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::{Book, Holding};
use super::links::Lean;
use super::margin::Scene;
use crate::Map;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// The least time between two write-downs.
const SPACING: Span = Span::seconds(60);
/// Under version 5, one that is due waits this much longer while much is at stake at marks in doubt.
const MARK_WAIT: Span = Span::seconds(80);
/// A deficit is written down once it is over one part in this many of what the venue holds.
const THRESHOLD: Wide = Wide(100);
/// Valuing the fund takes a look at every account, so a missed write-down is sought this seldom.
const LOOK_INTERVAL: Span = Span::seconds(30);
/// A deficit at this many looks in a row has outlasted `SPACING`.
const LOOKS_MAX: u32 = 4;
/// It takes this many more to outlast a wait of 80 s: for an old price, or under version 5 for a mark in doubt.
const LOOKS_PER_WAIT: u32 = 3;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct WriteDowns {
    /// What each account gave, and has not been repaid.
    pub given: Map<Key, Wide>,
    last: Option<Stamp>,
    /// The share of each positive balance that the last write-down takes, as a fraction.
    taking: Option<(Wide, Wide)>,
    /// The share of what each account gave that the last repayment returns.
    repaying: Option<(Wide, Wide)>,
    next_look: Stamp,
    looks_in_deficit: u32,
    /// How many accounts the last repayment has yet to pay, if the audit saw it begin.
    #[borsh(skip)]
    unpaid: usize,
    /// If the last write-down spares proceeds: how much of those the audit cannot assign to accounts.
    #[borsh(skip)]
    spares: Option<Wide>,
    /// Whether the audit saw it begin.
    #[borsh(skip)]
    was_seen: bool,
    /// The last look, if the fund had no deficit then.
    #[borsh(skip)]
    sound_look: Option<Stamp>,
    /// The last such look that the next bore out. One alone proves nothing, since the venue decides
    /// before a block's commands, and a look comes after them.
    #[borsh(skip)]
    sound_at: Option<Stamp>,
}

impl WriteDowns {
    pub fn given_by(&self, account: Key) -> Wide {
        self.given.get(&account).copied().unwrap_or(ZERO)
    }

    pub fn owed(&self) -> Wide {
        self.given.values().copied().sum()
    }
}

impl Venue {
    pub(super) fn start_write_down(&mut self, loss: Usd, gains: Usd, out: &mut Findings) {
        let (fund, now) = (self.value_fund(|_| true), self.now.stamp);
        let spared = fund.gains - wide(gains);
        let unknown = spared - self.proceeds_in_balances();
        let error = fund.rounding + self.proceeds.rounding;
        let spares = unknown >= -error && (unknown <= error || !self.knows_proceeds());
        let takes_proceeds = spared.abs() <= error
            && self.version.has(Change::WriteDownsTakeOnlyGains)
            && (fund.gains - self.proceeds_in_balances() <= error || !self.knows_proceeds());
        let took_all_gains = self.write_downs.taking.is_none_or(|(loss, gains)| loss > gains);
        self.write_downs.spares =
            spares.then_some(if self.knows_proceeds() { ZERO } else { unknown.abs() });
        self.write_downs.was_seen = true;
        let right = wide(loss).is_near(-fund.value - self.uncharged(), fund.rounding.0)
            && (spares || takes_proceeds)
            && (wide(loss) + fund.rounding) * THRESHOLD > fund.held;
        require!(
            out,
            right,
            WrongWriteDown,
            "${loss} is taken from gains of ${gains}; the fund is worth ${}, holds ${}, and gains are ${}",
            fund.value,
            fund.held,
            fund.gains
        );
        // Adding up the gains may have taken several blocks, in a pause of its own.
        let began = self.sweep.write_down_began;
        let is_own_pause = began.is_some() || self.sweep.pause == Some(Pause::WriteDown);
        let began = began.unwrap_or(now);
        // In such a pause, a doubt may be younger than the write-down.
        if !is_own_pause {
            self.require_wait_for_marks(fund.held + fund.rounding, out);
        }
        let spaced =
            self.write_downs.last.replace(began).is_none_or(|last| began.since(last) >= SPACING)
                || takes_proceeds && took_all_gains && is_own_pause;
        let allowed = spaced
            && !self.grace_delays_write_downs(Lean::Surely)
            && (self.sweep.pause.is_none() || is_own_pause);
        require!(
            out,
            allowed,
            WrongWriteDown,
            "it came too soon after another, an outage or a sweep"
        );
        self.require_all_repaid(out);
        self.write_downs.taking = Some((wide(loss), wide(gains)));
        self.write_downs.looks_in_deficit = 0;
        if self.version.has(Change::WriteDownsAreCorrected) {
            self.note_shares(began, error);
        }
    }

    fn grace_delays_write_downs(&self, lean: Lean) -> bool {
        let in_grace = self.is_in_any_grace() || lean == Lean::Maybe && self.may_be_in_grace();
        in_grace
            && (self.follows_outage(lean)
                || !self.version.has(Change::GracesDelayWriteDownsBriefly))
    }

    fn waits_for_marks(&self) -> bool {
        self.version.has(Change::LossesAwaitPrices)
            && !self.version.has(Change::WriteDownsAreCorrected)
    }

    fn require_wait_for_marks(&self, held: Wide, out: &mut Findings) {
        let at_stake = |it: &Holding| {
            let mark = wide(self.world.scene.mark(it.market));
            let range = match self.doubts.of(Priced::Market { market: it.market }) {
                Some(Doubt::Suspect { reported }) => (wide(reported) - mark).abs(),
                Some(Doubt::Old) => mark + mark,
                Some(Doubt::Halted | Doubt::ReserveShort { .. }) | None => ZERO,
            };
            wide(it.size).max(ZERO) * range / ONE
        };
        let at_stake: Wide = self.accounts.values().flat_map(Book::positions).map(at_stake).sum();
        let must_wait = at_stake > held / THRESHOLD + ONE && self.waits_for_marks();
        let due = self.write_downs.last.map(|it| it.after(SPACING)).max(self.write_downs.sound_at);
        require!(
            out,
            !must_wait || due.is_none_or(|due| self.now.stamp >= due.after(MARK_WAIT)),
            WrongWriteDown,
            "it did not wait for marks in doubt, with ${at_stake} at stake"
        );
    }

    /// The least and the most that an account may have lost at marks in doubt. Under version 5, a
    /// write-down takes no more than the gain that is left after that.
    fn unseen_loss(&self, book: &Book) -> (Wide, Wide) {
        let worse = self.worse_scene(book).filter(|_| {
            self.version.has(Change::WriteDownsTakeOnlyGains)
                && !self.version.has(Change::WriteDownsAreCorrected)
        });
        let Some(mut worse) = worse else { return (ZERO, ZERO) };
        let balance = |scene: &Scene| self.world.under(scene).standing(book).balance();
        let loss = |scene: &Scene| balance(&self.world.scene) - balance(scene);
        let most = loss(&worse) + loss(&self.reported_scene(book, AssetId::default()));
        // A halted market may still be reported, and no event gives that median.
        for market in book.positions().map(|it| it.market) {
            if self.doubts.of(Priced::Market { market }) == Some(Doubt::Halted) {
                *worse.price_mut(Priced::Market { market }) = self.world.scene.mark(market);
            }
        }
        (loss(&worse), most)
    }

    /// From version 5, a repayment reaches every account before another begins, or a write-down.
    pub(super) fn require_all_repaid(&mut self, out: &mut Findings) {
        let unpaid = std::mem::take(&mut self.write_downs.unpaid);
        require!(out, unpaid == 0, WrongWriteDown, "the last repayment left out {unpaid} accounts");
    }

    pub(super) fn write_down(&mut self, account: Key, taken: Wide, out: &mut Findings) {
        let book = self.book(account);
        let balance = self.world.now().standing(book).balance();
        let (gain, unknown) = match self.write_downs.spares {
            Some(unknown) => (balance - self.proceeds.of(account), unknown),
            None if self.write_downs.was_seen => (balance, ZERO),
            None if self.knows_proceeds() => (balance, self.proceeds.of(account)),
            None => (balance, balance),
        };
        let error = book.rounding() + self.proceeds.rounding;
        let due = match self.write_downs.taking {
            Some((loss, gains)) => gain.share(loss, gains).min(gain).max(ZERO),
            // A correction may have been under way, which can take from a debtor.
            None if self.sweep.imported && self.version.has(Change::WriteDownsAreCorrected) => {
                taken
            }
            None if self.sweep.imported => taken.min(balance),
            None => ZERO,
        };
        let (least, most) = self.unseen_loss(book);
        let due_after = |loss: Wide| due.min((gain - loss).max(ZERO));
        require!(
            out,
            (due_after(most) - unknown - error..=due_after(least) + error).contains(&taken),
            WrongWriteDown,
            "{account} gave ${taken} of a balance of ${balance}, and its share is ${due}"
        );
        *self.write_downs.given.entry(account).or_default() += taken;
        if self.version.has(Change::WriteDownsAreCorrected) {
            self.corrections.note_given(self.write_downs.last, account, taken);
        }
    }

    pub(super) fn start_repayment(&mut self, value: Usd, owed: Usd, out: &mut Findings) {
        self.require_no_wait("a repayment", out);
        let (fund, due) = (self.value_fund_at_worst(), self.write_downs.owed());
        require!(
            out,
            wide(owed) == due && wide(value) <= due.min(fund.value + fund.rounding),
            WrongWriteDown,
            "the fund repays ${value} of ${owed}; it owes ${due}, and can spare ${}",
            fund.value
        );
        self.require_all_repaid(out);
        if self.version.has(Change::EqualRepayment) {
            let shares =
                self.write_downs.given.values().map(|it| it.share(wide(value), wide(owed)));
            self.write_downs.unpaid = shares.filter(|it| *it > ZERO).count();
        }
        self.write_downs.repaying = Some((wide(value), wide(owed)));
    }

    pub(super) fn repay(&mut self, account: Key, repaid: Wide, out: &mut Findings) {
        let given = self.write_downs.given.remove(&account).unwrap_or(ZERO);
        // A repayment may have been under way in an exported state.
        let due = self
            .write_downs
            .repaying
            .map_or(repaid.min(given), |(value, owed)| given.share(value, owed));
        require!(
            out,
            repaid == due,
            WrongWriteDown,
            "{account} was repaid ${repaid} of ${given}, and its share is ${due}"
        );
        self.write_downs.unpaid = self.write_downs.unpaid.saturating_sub(1);
        self.corrections.note_repaid(account, repaid, given);
        if given > repaid {
            self.write_downs.given.insert(account, given - repaid);
        }
    }

    /// Notices a deficit that is left for later traders.
    pub(super) fn watch_deficit(&mut self, out: &mut Findings) {
        let awaits_prices = self.may_await_a_price() && self.version.has(Change::LossesAwaitPrices);
        if self.sweep.pause.is_some() || self.grace_delays_write_downs(Lean::Maybe) || awaits_prices
        {
            self.write_downs.looks_in_deficit = 0;
        } else if self.now.stamp >= self.write_downs.next_look {
            self.write_downs.next_look = self.now.stamp.after(LOOK_INTERVAL);
            let fund = self.value_fund(|_| true);
            let WriteDowns { sound_look, sound_at, .. } = &mut self.write_downs;
            let look = (fund.value >= ZERO).then_some(self.now.stamp);
            *sound_at = look.and(std::mem::replace(sound_look, look)).or(*sound_at);
            let is_due = (-fund.value - self.uncharged() - fund.rounding) * THRESHOLD
                > fund.held + ONE
                && fund.gains > fund.rounding
                && !self.may_have_shortfalls();
            let may_wait =
                self.doubts.any_is_suspect_or_old() && self.version.has(Change::LossesAwaitPrices);
            let waits = u32::from(may_wait) * (1 + u32::from(self.waits_for_marks()));
            let looks_max = LOOKS_MAX + waits * LOOKS_PER_WAIT;
            let looks = &mut self.write_downs.looks_in_deficit;
            let is_missed = is_due && *looks + 1 >= looks_max;
            *looks = if is_due && !is_missed { *looks + 1 } else { 0 };
            require!(
                out,
                !is_missed,
                WrongWriteDown,
                "a deficit of ${} is not written down",
                -fund.value
            );
        }
    }
}
