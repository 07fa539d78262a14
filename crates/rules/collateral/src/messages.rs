//! What the venue has proven. It is trusted only up to what a lien or its own pool holds.

use ledger::Context;
use wire::{Amount, Event, LedgerId, LienChange, LienId, Message, Version};

use crate::Collateral;

impl Collateral {
    pub(crate) fn receive(&mut self, context: &mut Context, message: &Message) {
        match *message {
            Message::Seize { seizure, lien, amount } => {
                let executed = self.seize(context, lien, amount);
                context.send(LedgerId::VENUE, Message::SeizureResult { seizure, executed });
            }
            Message::Drop { lien, amount } => {
                if let Some(lien) = self.liens.get(lien, context.block.height) {
                    let (amount, moving) =
                        (amount.min(lien.remaining), self.totals.moves.take_granted(lien.id));
                    self.take_from(context, lien, amount, LienChange::Released);
                    if let Some(moving) = moving {
                        self.finish_move(context, lien, amount, moving);
                    }
                }
            }
            Message::Payout { payout, to, asset, amount } => {
                let paid = self.funds.pay(context, to, asset, amount);
                if paid.is_ok() {
                    self.totals.count_payout(to, asset, amount);
                    context.emit(Event::Paid { payout, to, asset, amount });
                }
            }
            Message::ReleaseRefused { lien, owner, ref refusal } => {
                context.emit(Event::ReleaseRefused { owner, lien, refusal: refusal.clone() });
            }
            Message::MoveAnswered { lien, deadline, granted } if lien.ledger == self.id => {
                self.totals.moves.answer(lien, deadline, granted);
            }
            Message::LowerMinimum { asset, amount } => {
                self.funds.holders.lower_default(asset, amount);
            }
            Message::CountPayouts if context.version > Version::V1 => {
                self.totals.skips_payouts = false
            }
            _ => {}
        }
    }

    /// Takes the whole amount or nothing, so that the venue can reverse exactly what it booked.
    fn seize(&mut self, context: &mut Context, lien: LienId, amount: Amount) -> bool {
        let lien =
            self.liens.get(lien, context.block.height).filter(|lien| amount <= lien.remaining);
        lien.map(|lien| self.take_from(context, lien, amount, LienChange::Seized)).is_some()
    }
}
