//! What a restore needs in order to take an order back to an earlier block.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::Size;

/// Stands before the amendments, where an order that has none has the number of its block.
const AMENDED_MARKER: u64 = u64::MAX;

/// The block in which an order was first seen, and how its size has been amended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Origin {
    pub block: u64,
    resizes: Option<Resizes>,
}

/// Amendments are free, so only the first and the last are kept: each one's block, and the size
/// that it replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Resizes {
    first: (u64, Size),
    last: (u64, Size),
    /// The block since which the order had the size that `last` replaced.
    last_since: u64,
}

impl Origin {
    pub fn new(block: u64) -> Self {
        Self { block, resizes: None }
    }

    /// Notes that `block` replaced the size `before`.
    pub fn resize(&mut self, block: u64, before: Size) {
        let last = (block, before);
        let resizes =
            self.resizes.get_or_insert(Resizes { first: last, last, last_since: self.block });
        if resizes.last.0 < block {
            (resizes.last_since, resizes.last) = (resizes.last.0, last);
        }
    }

    /// Itself and the order's `size` as they were at block `kept`, if the order existed. A size
    /// that is no longer known is zero.
    pub fn as_of(self, kept: u64, size: Size) -> Option<(Self, Size)> {
        match self.resizes {
            _ if kept < self.block => None,
            Some(Resizes { first, .. }) if kept < first.0 => Some((Self::new(self.block), first.1)),
            Some(Resizes { first, last, last_since }) if kept < last.0 => {
                let resizes = Some(Resizes { first, last: (kept, Size::ZERO), last_since: kept });
                Some((
                    Self { resizes, ..self },
                    if last_since <= kept { last.1 } else { Size::ZERO },
                ))
            }
            _ => Some((self, size)),
        }
    }
}

impl BorshSerialize for Origin {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.resizes.iter().try_for_each(|resizes| (AMENDED_MARKER, resizes).serialize(writer))?;
        self.block.serialize(writer)
    }
}

impl BorshDeserialize for Origin {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u64::deserialize_reader(reader)? {
            AMENDED_MARKER => {
                let (resizes, block) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self { block, resizes: Some(resizes) })
            }
            block => Ok(Self::new(block)),
        }
    }
}
