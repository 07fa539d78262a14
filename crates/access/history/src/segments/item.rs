//! What a segment holds, and in what order.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Hash, Key, encode};

use super::series::Series;
use crate::entry::Subject;
use crate::progress::At;
use crate::row::Row;

/// One row of a segment.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Entry(Row),
    /// The encoding of a proof and its delivery.
    Proof {
        id: u64,
        body: Vec<u8>,
    },
    /// A row of a series.
    Point {
        series: Series,
        at: At,
        body: Vec<u8>,
    },
    /// Finds entry `id`: by an id of its order, or as the newest of a shared list.
    Name {
        digest: u64,
        id: u64,
    },
}

/// The parts of a file. No row group spans two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Section {
    /// The lists that belong to an account, so that a statement reads few row groups.
    Accounts,
    /// The other lists, by id, since a receipt is asked for by its id alone.
    Shared,
    Proofs,
    Fees,
    Marks,
    Names,
}

/// What the rows of a file are sorted by.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    pub section: Section,
    /// An account and one of its lists, a stamp, or a digest.
    key: ([u8; 32], u8),
    /// For a row of a series, this is its block.
    pub id: u64,
}

impl Item {
    pub fn place(&self) -> Place {
        match *self {
            Self::Entry(Row { id, label, .. }) => Place::entry(label.subject, id),
            Self::Proof { id, .. } => Place::proof(id),
            Self::Point { series, at, .. } => Place::point(series, at),
            Self::Name { digest, id } => Place::name(digest, id),
        }
    }

    pub fn into_row(self) -> Option<Row> {
        if let Self::Entry(row) = self { Some(row) } else { None }
    }
}

impl Place {
    pub fn entry(subject: Subject, id: u64) -> Self {
        match owner(subject) {
            Some((Key(account), list)) => {
                Self { section: Section::Accounts, key: (account, list), id }
            }
            None => Self::shared(id),
        }
    }

    /// The place of an entry of any list that belongs to no account.
    pub fn shared(id: u64) -> Self {
        Self::numbered(Section::Shared, 0, id)
    }

    pub fn proof(id: u64) -> Self {
        Self::numbered(Section::Proofs, 0, id)
    }

    pub fn point(series: Series, (block, stamp): At) -> Self {
        let section = if series == Series::Fees { Section::Fees } else { Section::Marks };
        Self::numbered(section, stamp.0, block)
    }

    pub fn name(digest: u64, id: u64) -> Self {
        Self::numbered(Section::Names, digest, id)
    }

    /// Whether the two differ at most by their ids.
    pub fn has_key_of(self, other: Self) -> bool {
        (self.section, self.key) == (other.section, other.key)
    }

    fn numbered(section: Section, number: u64, id: u64) -> Self {
        let mut key = [0; 32];
        key[..8].copy_from_slice(&number.to_be_bytes());
        Self { section, key: (key, 0), id }
    }
}

/// The account that a list belongs to, and which of its lists that is.
pub(crate) fn owner(subject: Subject) -> Option<(Key, u8)> {
    match subject {
        Subject::Account(account) => Some((account, 0)),
        Subject::Orders(account) => Some((account, 1)),
        Subject::StrayFills(account) => Some((account, 2)),
        _ => None,
    }
}

/// The name of the newest entry that a shared list has in a segment.
pub(crate) fn digest_of(subject: Subject) -> u64 {
    let Hash(bytes) = Hash::of(&[&encode(&subject)]);
    u64::from_le_bytes(*bytes.first_chunk().expect("a hash has 32 bytes"))
}
