//! The version of the rules, which blocks, checkpoints and records carry.

use std::io;

use crate::derives::*;

/// Which rules a block runs under, or which layout a checkpoint has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "u16")]
pub struct Version(u16);

impl Version {
    /// Only replayed: no leader cuts such a block any more.
    pub const V1: Self = Self(1);
    /// Only replayed, too. Its layouts are still those of checkpoints, effects and founding states.
    pub const V2: Self = Self(2);
    /// The rules of release 0.2.0.
    pub const V3: Self = Self(3);
    /// The rules of release 0.3.0.
    pub const V4: Self = Self(4);
    /// The rules of release 0.4.0.
    pub const V5: Self = Self(5);
    /// The rules of release 0.5.0.
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    /// The newest that this program knows.
    pub const CURRENT: Self = Self::V7;

    pub const fn number(self) -> u16 {
        self.0
    }

    /// The version of the checkpoints that a block of this version makes and accepts. Later
    /// versions left links as they were, so that each ledger can upgrade alone.
    pub fn of_checkpoints(self) -> Self {
        self.min(Self::V2)
    }

    /// For JSON that names no version.
    pub(crate) fn first() -> Self {
        Self::V1
    }

    /// Version 1 wrote no version. Later ones write `marker` and their number before a field that
    /// can never hold `marker`.
    pub(crate) fn write<M: BorshSerialize>(
        self,
        marker: M,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        if self == Self::V1 { Ok(()) } else { BorshSerialize::serialize(&(marker, self), writer) }
    }

    /// Reads what [`write`](Self::write) wrote, and the field after it.
    pub(crate) fn read<M: BorshDeserialize + PartialEq>(
        marker: M,
        reader: &mut impl io::Read,
    ) -> io::Result<(Self, M)> {
        let field = M::deserialize_reader(reader)?;
        if field != marker {
            return Ok((Self::V1, field));
        }
        match <(Self, M)>::deserialize_reader(reader)? {
            (Self::V1, _) => Err(io::Error::other("version 1 is written without its number")),
            later => Ok(later),
        }
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::CURRENT
    }
}

/// A version that this program does not know.
#[derive(Debug, thiserror::Error)]
#[error("version {0} of the rules needs a newer Tidewater")]
pub struct UnknownVersion(u16);

impl TryFrom<u16> for Version {
    type Error = UnknownVersion;

    fn try_from(number: u16) -> Result<Self, UnknownVersion> {
        let is_known = (Self::V1.0..=Self::CURRENT.0).contains(&number);
        if is_known { Ok(Self(number)) } else { Err(UnknownVersion(number)) }
    }
}

impl BorshDeserialize for Version {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        u16::deserialize_reader(reader)?.try_into().map_err(io::Error::other)
    }
}
