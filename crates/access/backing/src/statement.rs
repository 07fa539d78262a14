//! A statement, and its file.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use certified::{CertifiedState, Fault, GateTotals, StateProof, Totals};
use wire::stream::Selection;
use wire::{COLLATERAL_LEDGERS_MAX, LedgerId, Payload};

const MAGIC: &[u8] = b"tidewater/backing/1\0";
/// About twenty times a full statement at the size of the brief.
pub const STATEMENT_BYTES_MAX: u64 = 2 << 30;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    /// None for the short form, one owner's for an account's, and all for the full form.
    pub records: Selection,
    pub venue: StateProof,
    /// One for each collateral ledger, unless its state could not be had.
    #[borsh(deserialize_with = "read_homes")]
    pub homes: Vec<Option<Home>>,
}

/// One that is absent takes a byte to write and hundreds to hold, so the count is checked first.
fn read_homes(reader: &mut impl io::Read) -> io::Result<Vec<Option<Home>>> {
    match u32::deserialize_reader(reader)? as usize {
        count @ ..=COLLATERAL_LEDGERS_MAX => {
            (0..count).map(|_| BorshDeserialize::deserialize_reader(reader)).collect()
        }
        _ => Err(io::Error::other("it has more parts than there can be ledgers")),
    }
}

/// One collateral ledger's part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Home {
    /// A state that has applied nothing which the venue's has not sent.
    pub before: StateProof,
    /// If that one has not sent all that the venue's has applied, a later one that has.
    pub after: Option<CertifiedState>,
    /// By lane, the one to the venue first: the messages from the least position that any of the
    /// states names up to the greatest.
    pub messages: [Vec<Payload>; 3],
}

impl Statement {
    /// The states in the place of `ledger`, which nothing has checked to be its own.
    pub(crate) fn states_of(&self, ledger: LedgerId) -> Vec<&CertifiedState> {
        let Some(place) = ledger.index().checked_sub(1) else { return vec![&self.venue.certified] };
        let Some(Some(home)) = self.homes.get(place) else { return vec![] };
        [&home.before.certified].into_iter().chain(&home.after).collect()
    }

    /// What the gate of `ledger` owes in its latest state here. Verify the statement first.
    pub fn gate_of(&self, ledger: LedgerId) -> Option<&GateTotals> {
        match &self.states_of(ledger).pop()?.state.totals {
            Totals::Gated(_, gate) => Some(gate),
            _ => None,
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        wire::append(self, &mut bytes);
        bytes
    }

    /// Whether they begin as a statement of this format does.
    pub fn is_format_of(bytes: &[u8]) -> bool {
        bytes.starts_with(MAGIC)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Fault> {
        let other =
            || Fault::malformed("it is not a statement of backing, or is of a later format");
        borsh::from_slice(bytes.strip_prefix(MAGIC).ok_or_else(other)?).map_err(Fault::malformed)
    }
}
