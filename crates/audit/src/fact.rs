//! What the records say about how the system performed, for whoever times it.

use wire::*;

use crate::Moment;

/// Something that happened, timed by the moments at which its records were observed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fact {
    /// `messages` that one block of `source` sent were applied by one block of `destination`.
    Delivered { source: LedgerId, destination: LedgerId, messages: u64, sent: Moment, at: Moment },
    /// The account was found in breach, or had a position closed at a lapse. This may repeat.
    Liquidated { account: Key, at: Moment },
    /// The venue issued a seizure.
    SeizureIssued { seizure: Seizure, at: Moment },
    /// A seizure reached its lien's ledger, and was executed unless it was `late`. `caused` is the
    /// block whose prices or lapse put the account in breach, or else the block that issued it.
    SeizureLanded { seizure: Seizure, late: bool, caused: Moment, at: Moment },
    /// A block made this many trades.
    Traded { trades: u64, at: Moment },
}
