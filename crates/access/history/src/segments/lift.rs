//! Moves the fields of common entries between their bodies and columns of their own.
//!
//! A field that is lifted into a column is zero in the body, so what is left of the bodies is nearly
//! all the same. One function names the fields for both directions. Whatever it does not name, or
//! does not fit its column, stays in the body, so no entry loses anything.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::columns::{Blob, Cells, Int, text};
use crate::entry::Subject;
use crate::row::Label;
use crate::{OrderReport, OrderStatus};

/// A decimal column has 18 digits.
const COLUMN_MAX: u64 = 10u64.pow(18) - 1;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Direction {
    ToColumns,
    ToBody,
}

struct Mover<'a> {
    cells: &'a mut Cells,
    label: &'a Label,
    direction: Direction,
}

/// Returns the body as it is after the move.
pub(super) fn shift(
    label: &Label,
    body: &[u8],
    cells: &mut Cells,
    direction: Direction,
) -> Vec<u8> {
    let mut mover = Mover { cells, label, direction };
    match label.subject {
        Subject::Account(_) | Subject::Liquidations => edit(body, |it| mover.event(it)),
        Subject::Orders(_) => edit(body, |it| mover.order(it)),
        Subject::Lien(_) => edit(body, |it| mover.receipt(it)),
        _ => body.to_vec(),
    }
}

fn edit<T: BorshSerialize + BorshDeserialize>(body: &[u8], change: impl FnOnce(&mut T)) -> Vec<u8> {
    let Ok(mut value) = decode(body) else { return body.to_vec() };
    change(&mut value);
    encode(&value)
}

impl Mover<'_> {
    fn event(&mut self, event: &mut Event) {
        match event {
            Event::Fill { account, fill } => {
                self.account(account);
                self.fill(fill);
            }
            Event::Cash { account, change, cash, .. } => {
                self.account(account);
                self.number(Int::Amount, &mut change.0);
                self.number(Int::Cash, &mut cash.0);
            }
            Event::Lien { lien, change, amount } => {
                self.account(&mut lien.owner);
                // It is nearly always what is left and what has gone, taken together.
                let parts = [lien.remaining, lien.seized, lien.dropped];
                let whole = parts.iter().fold(0u64, |sum, it| sum.wrapping_add(it.0));
                if self.direction == Direction::ToColumns {
                    lien.locked.0 ^= whole;
                }
                self.number(Int::Lien, &mut lien.id.serial);
                self.number(Int::Expiry, &mut lien.expiry.0);
                self.number(Int::Held, &mut lien.remaining.0);
                self.number(Int::Amount, &mut amount.0);
                if self.direction == Direction::ToBody {
                    lien.locked.0 ^= whole.wrapping_add(self.cells[Int::Held].unwrap_or(0) as u64);
                }
                self.describe(Blob::Detail, lien_change(*change));
            }
            Event::Claim { account, claim, amount, .. } => {
                self.account(account);
                self.number(Int::Lien, &mut claim.lien.serial);
                self.number(Int::Expiry, &mut claim.expiry.0);
                self.number(Int::Held, &mut claim.amount.0);
                self.number(Int::Amount, &mut amount.0);
                self.describe(Blob::Detail, "claim");
            }
            _ => {}
        }
    }

    fn fill(&mut self, fill: &mut Fill) {
        self.market(&mut fill.market);
        fill.trade.iter_mut().for_each(|id| self.number(Int::Trade, &mut id.0));
        fill.order.iter_mut().for_each(|id| self.number(Int::Order, &mut id.0));
        self.client_id(&mut fill.client_id);
        self.number(Int::Size, &mut fill.size.0);
        self.number(Int::Price, &mut fill.price.0);
        self.number(Int::Notional, &mut fill.notional.0);
        self.number(Int::Fee, &mut fill.fee.0);
        self.number(Int::Realised, &mut fill.realised.0);
        self.number(Int::Position, &mut fill.position.0);
        self.number(Int::Cash, &mut fill.cash.0);
        self.describe(Blob::Detail, if fill.maker { "maker" } else { "taker" });
    }

    fn order(&mut self, report: &mut OrderReport) {
        let (Label { block, stamp, .. }, order) = (*self.label, &mut report.order);
        self.market(&mut order.market);
        self.client_id(&mut order.client_id);
        self.number(Int::Size, &mut order.size.0);
        if let OrderKind::Limit { price }
        | OrderKind::ImmediateOrCancel { price }
        | OrderKind::PostOnly { price } = &mut order.kind
        {
            self.number(Int::Price, &mut price.0);
        }
        self.describe(Blob::Side, if order.side == Side::Buy { "buy" } else { "sell" });
        self.number(Int::Order, &mut report.id.0);
        self.number(Int::Filled, &mut report.filled.0);
        self.number(Int::Notional, &mut report.notional.0);
        self.number(Int::Fee, &mut report.fee.0);
        self.age(Int::Age, stamp.0, &mut report.placed.0);
        self.age(Int::AgeBlocks, block, report.first_block_mut());
        report.updated.0 ^= stamp.0;
        report.block ^= block;
        let is_filled = report.status == OrderStatus::Filled;
        self.describe(Blob::Detail, if is_filled { "filled" } else { "cancelled" });
    }

    fn receipt(&mut self, (proof, _, message): &mut (u64, u64, Message)) {
        self.number(Int::Proof, proof);
        if let Message::Locked { lien, added: amount, .. }
        | Message::Drop { lien, amount }
        | Message::Seize { lien, amount, .. } = message
        {
            self.number(Int::Lien, &mut lien.serial);
            self.number(Int::Amount, &mut amount.0);
        }
    }

    fn number<T: Copy + Default + TryFrom<i64> + TryInto<i64>>(
        &mut self,
        column: Int,
        field: &mut T,
    ) {
        let cell = &mut self.cells[column];
        if self.direction == Direction::ToColumns {
            *cell = (*field).try_into().ok().filter(|it: &i64| it.unsigned_abs() <= COLUMN_MAX);
        }
        if let Some(value) = *cell {
            let restored = T::try_from(value).ok().filter(|_| self.direction == Direction::ToBody);
            *field = restored.unwrap_or_default();
        }
    }

    /// The column has how long before `now` the field is.
    fn age(&mut self, column: Int, now: u64, field: &mut u64) {
        let mut age =
            if self.direction == Direction::ToBody { *field } else { now.wrapping_sub(*field) };
        self.number(column, &mut age);
        *field = if self.direction == Direction::ToBody { now.wrapping_sub(age) } else { age };
    }

    fn client_id(&mut self, field: &mut Option<ClientOrderId>) {
        let (Some(ClientOrderId(id)), cell) = (field, &mut self.cells[Blob::ClientId]) else {
            return;
        };
        match self.direction {
            Direction::ToColumns => *cell = Some(std::mem::take(id).to_vec().into()),
            Direction::ToBody => {
                *id = cell.as_ref().and_then(|it| it.data().try_into().ok()).unwrap_or(*id)
            }
        }
    }

    // The label has these two already. An exclusive or takes them out, and puts them back.
    fn account(&self, Key(field): &mut Key) {
        if let Subject::Account(Key(own)) = self.label.subject {
            field.iter_mut().zip(own).for_each(|(byte, own)| *byte ^= own);
        }
    }

    fn market(&self, field: &mut MarketId) {
        field.0 ^= self.label.market.map_or(0, |it| it.0);
    }

    fn describe(&mut self, column: Blob, word: &'static str) {
        self.cells[column] = Some(text(word));
    }
}

fn lien_change(change: LienChange) -> &'static str {
    match change {
        LienChange::Locked => "lock",
        LienChange::ToppedUp => "top_up",
        LienChange::Extended => "extension",
        LienChange::Released => "release",
        LienChange::Seized => "seizure",
        LienChange::Expired => "expiry",
    }
}
