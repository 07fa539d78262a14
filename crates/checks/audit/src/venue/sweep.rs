//! Sweeps and pauses: a bankrupt account closes where its solvency ran out between the old marks
//! and the new, and nothing else moves until all of them have. From version 4, debts are seized meanwhile.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::Book;
use super::margin::FINE;
use super::passing::Passing;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    pub pause: Option<Pause>,
    /// Where the anchors that are on their way to the marks started, as fine prices.
    starts: BTreeMap<MarketId, Wide>,
    bankrupt: Bankrupt,
    /// When the write-down began that this pause is for.
    pub write_down_began: Option<Stamp>,
    /// Whether it was under way in an exported state, which gives neither starts nor anchors.
    pub imported: bool,
    /// When the pause began, if the audit saw that.
    #[borsh(skip)]
    began: Option<Stamp>,
    #[borsh(skip)]
    pub(super) passing: Passing,
}

/// The accounts that are being closed, with the anchors of the positions that they have left. Up to
/// version 3 there is one at a time. The last stays here until the sweep ends.
#[derive(Default)]
struct Bankrupt(BTreeMap<Key, Vec<Anchor>>);

/// Release 0.2.0 saved an `Option`. This is as many of its `Some` as there are accounts, with a tag
/// of 2 for each but the last.
impl BorshSerialize for Bankrupt {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut accounts = self.0.iter();
        let last = accounts.next_back();
        accounts.try_for_each(|it| (2u8, it).serialize(writer))?;
        last.serialize(writer)
    }
}

impl BorshDeserialize for Bankrupt {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut accounts, mut tag) = (BTreeMap::new(), 2);
        while tag == 2 {
            tag = u8::deserialize_reader(reader)?;
            if tag > 0 {
                accounts.extend([<(Key, Vec<Anchor>)>::deserialize_reader(reader)?]);
            }
        }
        Ok(Self(accounts))
    }
}

impl Sweep {
    /// Notes that a market's anchor starts from `mark`, moved by a funding payment of `shift`.
    pub fn leave(&mut self, market: MarketId, mark: Price, shift: Wide) {
        *self.starts.entry(market).or_insert(fine(mark)) += shift;
    }

    pub fn is_under_way(&self) -> bool {
        self.imported || !self.bankrupt.0.is_empty()
    }

    /// Whether it may have begun before the audit did.
    pub fn began_unseen(&self) -> bool {
        self.imported || self.pause.is_some() && self.began.is_none()
    }

    /// Whether a market's anchor may differ from its mark.
    pub fn is_moving(&self, market: MarketId) -> bool {
        self.imported || self.starts.contains_key(&market)
    }
}

fn fine(price: Price) -> Wide {
    Wide(FinePrice::from(price).0)
}

impl Venue {
    pub(super) fn change_pause(&mut self, pause: Option<Pause>, out: &mut Findings) {
        if self.sweep.pause.is_some() && pause.is_none() {
            self.block.resumed = true;
            // A venue that was held after a restore has not begun its sweep.
            if self.sweep.pause != Some(Pause::Restored) {
                self.end_sweep(out);
            }
        }
        if pause == Some(Pause::WriteDown) {
            self.sweep.write_down_began.get_or_insert(self.now.stamp);
        }
        (self.sweep.pause, self.sweep.began) = (pause, pause.and(Some(self.now.stamp)));
    }

    /// The anchors reach the marks, as they do in any block that does not end in a pause.
    pub(super) fn end_sweep(&mut self, out: &mut Findings) {
        self.sweep.passing.require_all_passed(out);
        let Bankrupt(accounts) = std::mem::take(&mut self.sweep).bankrupt;
        for (account, anchors) in accounts.into_iter().filter(|_| self.is_v4()) {
            let is_open = |it: &&Anchor| self.book(account).holding(it.market).size != Size::ZERO;
            if let Some(Anchor { market, .. }) = anchors.iter().find(is_open) {
                out.violate(
                    crate::Check::MissedLiquidation,
                    format_args!("a sweep left bankrupt {account} its position in market {market}"),
                );
            }
        }
    }

    /// A sweep lets a breach or a lapse be paid for, but not with units that were locked at a price
    /// which the venue knew to be out of date.
    pub(super) fn check_seizure_in_pause(&self, account: Key, it: &Seizure, out: &mut Findings) {
        let is_for_debt = matches!(it.reason, SeizureReason::Breach | SeizureReason::Lapse);
        if !(self.is_v4() && self.sweep.pause == Some(Pause::Sweep) && is_for_debt) {
            return self.require_running("a seizure", out);
        }
        let has_locked = self.sweep.began.is_some_and(|began| self.book(account).locked_at > began);
        if self.has_added_units(account) || has_locked && self.is_known_to_be_cheaper(it.asset) {
            self.require_running("a seizure at an outdated price", out);
        }
    }

    /// Whether an account may have locked units that no report vouched for before this pause.
    pub(super) fn may_have_locked_in_pause(&self, book: &Book) -> bool {
        let vouched_by = book.locked_at.after(self.world.terms.price_age_max);
        self.sweep.pause.is_some() && self.sweep.began.is_none_or(|began| began <= vouched_by)
    }

    pub(super) fn require_running(&self, what: &str, out: &mut Findings) {
        if let Some(pause) = self.sweep.pause {
            out.violate(
                crate::Check::NotPaused,
                format_args!("{what} went ahead in a pause for {pause:?}"),
            );
        }
    }

    /// The price at which the sweep under way began to move a market's anchor.
    pub(super) fn anchor_start(&self, market: MarketId) -> Wide {
        let start = self.sweep.starts.get(&market).copied();
        start.unwrap_or(fine(self.world.scene.mark(market)))
    }

    /// What a position is worth at a fine price, beyond its worth at the mark.
    pub(super) fn beyond_mark(&self, market: MarketId, size: Size, price: Wide) -> Wide {
        wide(size).share(price - fine(self.world.scene.mark(market)), ONE * FINE)
    }

    /// The most that an account's positions may be worth at the anchors, beyond the marks.
    pub(super) fn most_beyond_marks(&self, book: &Book) -> Wide {
        let at_start = book
            .positions()
            .map(|it| self.beyond_mark(it.market, it.size, self.anchor_start(it.market)));
        at_start.map(|gain| gain.max(ZERO)).sum()
    }

    pub(super) fn check_bankruptcy(
        &mut self,
        account: Key,
        anchors: &[Anchor],
        out: &mut Findings,
    ) {
        self.patrol.note_close(account);
        let is_v4 = self.is_v4();
        let Bankrupt(accounts) = &mut self.sweep.bankrupt;
        if !is_v4 || accounts.len() == 1 && accounts.values().all(Vec::is_empty) {
            accounts.clear();
        }
        accounts.insert(account, anchors.to_vec());
        if self.sweep.pause == Some(Pause::Restored) {
            self.require_running("a bankruptcy", out);
        }
        for &Anchor { market, price } in anchors.iter().filter(|_| !self.sweep.imported) {
            if !self.sweep.is_moving(market) {
                self.require_fresh(Priced::Market { market }, "a bankruptcy", out);
            }
            let (start, end) = (self.anchor_start(market), fine(self.world.scene.mark(market)));
            require!(
                out,
                (start.min(end)..=start.max(end)).contains(&Wide(price.0)),
                WrongLoss,
                "{account} closes at {price} in market {market}, which went from {} to {}",
                FinePrice(start.0),
                FinePrice(end.0)
            );
        }
        match account {
            Key::FUND => self.check_doubled(anchors, out),
            _ => self.check_ran_out(account, anchors, out),
        }
    }

    /// The least solvency that an account's present positions would have had where the sweep began.
    fn solvency_at_start(&self, account: Key) -> Wide {
        let gains = self
            .book(account)
            .positions()
            .map(|it| self.beyond_mark(it.market, it.size, self.anchor_start(it.market)));
        self.solvency(account).0 + gains.sum::<Wide>()
    }

    /// Once one leg of a hedge is gone, the rest no longer shows how the account began the sweep.
    pub(super) fn note_deleveraged(&mut self, account: Key) {
        if self.sweep.is_under_way() && self.solvency_at_start(account) < ZERO {
            self.block.began_short.insert(account);
        }
    }

    fn check_ran_out(&self, account: Key, anchors: &[Anchor], out: &mut Findings) {
        self.require_no_awaited_units(account, out);
        let book = self.book(account);
        let ((least, most), rounding) = (self.solvency(account), book.rounding() * Wide(2));
        require!(out, least < rounding, FalseBreach, "{account} is not bankrupt: it has ${least}");
        let gain = |it: &Anchor| {
            let position = book.positions().find(|held| held.market == it.market)?;
            Some(self.beyond_mark(it.market, position.size, Wide(it.price.0)))
        };
        let at_anchors: Wide = anchors.iter().filter_map(gain).sum();
        require!(
            out,
            least + at_anchors <= rounding,
            WrongLoss,
            "{account} is bankrupt, and its anchors leave it ${}",
            least + at_anchors
        );
        // In a sweep that spans blocks, a late seizure may ruin an account part of the way.
        let began_solvent = self.sweep.pause.is_none()
            && self.solvency_at_start(account) >= ZERO
            && !self.block.began_short.contains(&account);
        // A repair's debtor is closed at no better than the marks.
        let may_keep_its_debt = self.may_have_a_shortfall(account) && at_anchors <= rounding;
        require!(
            out,
            !began_solvent || may_keep_its_debt || most + at_anchors >= -rounding,
            WrongLoss,
            "{account} is closed ${} after its solvency ran out",
            -(most + at_anchors)
        );
    }

    /// The fund is closed only in a short whose price has doubled.
    fn check_doubled(&self, anchors: &[Anchor], out: &mut Findings) {
        let fund = self.book(Key::FUND);
        for Anchor { market, .. } in anchors {
            let position = fund.positions().find(|it| it.market == *market);
            let mark = self.world.scene.mark(*market);
            let doubled = position.is_some_and(|it| {
                it.size < Size::ZERO && wide(it.size).times(mark) <= it.cost * Wide(2) + Wide(2)
            });
            require!(
                out,
                doubled,
                FalseBreach,
                "the fund's position in market {market} has not doubled"
            );
        }
    }

    /// Checks the price of a bankrupt account's fill, and says whether it is part of the sweep.
    pub(super) fn is_swept(&mut self, account: Key, fill: &Fill, out: &mut Findings) -> bool {
        let is_closed = self.is_v4() && fill.position == Size::ZERO;
        let Bankrupt(accounts) = &mut self.sweep.bankrupt;
        let has_others = accounts.len() > 1;
        let Some(anchors) = accounts.get_mut(&account) else { return self.sweep.imported };
        let Some(&Anchor { price, .. }) = anchors.iter().find(|it| it.market == fill.market) else {
            return self.sweep.imported;
        };
        anchors.retain(|it| !is_closed || it.market != fill.market);
        if anchors.is_empty() && has_others {
            accounts.remove(&account);
        }
        let due = wide(fill.size).share(Wide(price.0), ONE * FINE);
        require!(
            out,
            wide(fill.notional).is_near(due, 1) && fill.fee == Usd::ZERO,
            WrongLoss,
            "{account} closed {} for ${} and a fee of ${}, and its anchor is {price}",
            fill.size,
            fill.notional,
            fill.fee
        );
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_bankrupt_is_saved_as_an_option_and_more_read_back() {
        let anchors = vec![Anchor { market: MarketId(3), price: FinePrice(7) }];
        for count in 0..4 {
            let accounts =
                BTreeMap::from_iter((0..count).map(|it| (Key([it; 32]), anchors.clone())));
            let saved = encode(&Bankrupt(accounts.clone()));
            assert_eq!(saved == encode(&accounts.first_key_value()), count < 2);
            assert_eq!(decode::<Bankrupt>(&saved).unwrap().0, accounts);
        }
    }
}
