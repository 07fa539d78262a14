//! Top-ups and extensions while the link to the venue is full.
//!
//! A rescue must get through, so they are not simply refused as new locks are. Each lien may make a
//! few changes of any size, and then only ones that matter. Those grow geometrically, so each lien
//! adds a few hundred messages at most.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored;
use wire::{Amount, Height, Lien, Refusal};

/// How many changes of any size a lien may make during one backlog.
const FREE_CHANGES: u32 = 16;
/// After those, a top-up must be at least all that the lien has added meanwhile, divided by this.
const TOP_UP_DIVISOR: u64 = 16;

/// What each lien, by serial, has sent since the link filled up.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Backlog {
    #[borsh(serialize_with = "stored::write_map", deserialize_with = "stored::read_map")]
    sent: imbl::OrdMap<u64, Sent>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Sent {
    changes: u32,
    added: Amount,
}

impl Backlog {
    /// Counts a change that adds `added` to `lien` and moves its expiry to `expiry`, or refuses it.
    pub fn admit(
        &mut self,
        lien: &Lien,
        added: Amount,
        expiry: Height,
        now: Height,
    ) -> Result<(), Refusal> {
        let sent = self.sent.get(&lien.id.serial).copied().unwrap_or_default();
        let is_large = added > Amount::ZERO && added.0 >= sent.added.0 / TOP_UP_DIVISOR;
        let doubles_life = now.until(expiry) >= 2 * now.until(lien.expiry);
        if sent.changes >= FREE_CHANGES && !is_large && !doubles_life {
            return Err(Refusal::Backlogged);
        }
        let sent = Sent { changes: sent.changes + 1, added: sent.added + added };
        self.sent.insert(lien.id.serial, sent);
        Ok(())
    }

    pub fn clear(&mut self) {
        self.sent.clear();
    }
}
