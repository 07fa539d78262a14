//! From version 6, the venue counts on just the overtime that each ledger has proven to it. A statement
//! replaces that, since a restored ledger may give less.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::Book;
use super::links::Lean;
use super::margin::{Scene, slot};
use crate::wide::Wide;

/// What each statement that is arriving has said of its ledger's overtime.
pub type StatedOvertimes = BTreeMap<LedgerId, Overtime>;

impl Scene {
    /// When a lien with this expiry ends, as far as the venue knows.
    pub fn end(&self, lien: LienId, expiry: Height) -> Height {
        let overtime = self.overtimes.get(lien.ledger.index()).filter(|it| expiry >= it.from);
        expiry.plus(overtime.map_or(0, |it| it.heights))
    }
}

impl Venue {
    /// Must be called for every proven message, in order.
    pub(super) fn follow_overtime(&mut self, source: LedgerId, message: &Message) {
        match *message {
            _ if !self.version.has(Change::Overtime) => {}
            Message::Overtime { overtime } if self.repairs.is_arriving(source) => {
                self.stated_overtimes.insert(source, overtime);
            }
            Message::Overtime { overtime } => self.set_overtime(source, overtime),
            Message::StatementEnd { .. } => {
                let stated = self.stated_overtimes.remove(&source);
                self.set_overtime(source, stated.unwrap_or_default());
            }
            _ => {}
        }
    }

    /// The credit of an account's lapsed claims that can wait in overtime, and whose prices are not in doubt.
    pub(super) fn kept_in_overtime(&self, book: &Book) -> Wide {
        let now = self.world.now();
        let kept = now.lapsed_claims(book).filter(|it| {
            !now.is_near_end(it.lien, it.expiry)
                && !self.is_dark(it.lien.ledger, Lean::Surely)
                && !self.is_in_doubt(Priced::Asset { asset: it.asset }, Lean::Surely)
        });
        kept.map(|it| now.after_haircut(it.asset, it.amount)).sum()
    }

    pub(super) fn set_overtime(&mut self, ledger: LedgerId, overtime: Overtime) {
        *slot(&mut self.world.scene.overtimes, ledger.index()) = overtime;
    }

    /// With the reserves, which version 6 also brought.
    pub fn overtimes(&self) -> impl BorshSerialize {
        (&self.world.scene.overtimes, &self.stated_overtimes, &self.reserves)
    }

    pub fn read_overtimes(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        (self.world.scene.overtimes, self.stated_overtimes, self.reserves) =
            BorshDeserialize::deserialize(bytes)?;
        Ok(())
    }
}
