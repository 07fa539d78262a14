//! An entry as the live file has it. Every row is checked against its checksum as it is read.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use wire::{LedgerId, MarketId, Stamp, decode, encode};

use crate::Error;
use crate::entry::Subject;
use crate::seal::checksum;

/// Where an entry is filed, and when it happened.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Label {
    pub subject: Subject,
    pub kind: u8,
    pub ledger: LedgerId,
    pub block: u64,
    pub stamp: Stamp,
    pub market: Option<MarketId>,
}

/// The ids of earlier entries of the same subject. Ids start at 1, so 0 stands for none.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Links {
    pub previous: u64,
    pub previous_of_kind: u64,
    /// The last milestone before this entry. Following these crosses a long list in few steps.
    pub milestone: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub id: u64,
    pub label: Label,
    pub links: Links,
    pub body: Vec<u8>,
}

impl Row {
    pub fn insert(&self, database: &Connection) -> Result<(), Error> {
        let Self { id, label, links, body } = self;
        database
            .prepare_cached("INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?
            .execute(params![
                id,
                encode(&label.subject),
                label.kind,
                links.previous,
                links.previous_of_kind,
                links.milestone,
                label.ledger.0,
                label.block,
                label.stamp.0,
                label.market.map(|market| market.0),
                body,
                self.checksum()
            ])?;
        Ok(())
    }

    /// An entry that must be in the live file.
    pub fn get(database: &Connection, id: u64) -> Result<Self, Error> {
        Self::find(database, id)?.ok_or_else(|| Self::missing(id))
    }

    pub fn find(database: &Connection, id: u64) -> Result<Option<Self>, Error> {
        let mut select = database.prepare_cached("SELECT * FROM entries WHERE id = ?")?;
        let row = select.query([id])?.next()?.map(Self::read).transpose()?;
        Ok(row.filter(|row| row.id == id))
    }

    pub fn missing(id: u64) -> Error {
        Error::Damaged(format!("entry {id} is missing"))
    }

    fn read(columns: &rusqlite::Row) -> Result<Self, Error> {
        let label = Label {
            subject: decode(&columns.get::<_, Vec<u8>>(1)?)?,
            kind: columns.get(2)?,
            ledger: LedgerId(columns.get(6)?),
            block: columns.get(7)?,
            stamp: Stamp(columns.get(8)?),
            market: columns.get::<_, Option<u16>>(9)?.map(MarketId),
        };
        let links = Links {
            previous: columns.get(3)?,
            previous_of_kind: columns.get(4)?,
            milestone: columns.get(5)?,
        };
        let row = Self { id: columns.get(0)?, label, links, body: columns.get(10)? };
        if row.checksum() != columns.get::<_, u32>(11)? {
            return Err(Error::Damaged(format!("entry {} fails its checksum", row.id)));
        }
        Ok(row)
    }

    fn checksum(&self) -> u32 {
        checksum(&(self.id, self.label, self.links), &self.body)
    }
}
