//! Where each lien's list starts. Liens are so many that their heads are kept short, and share rows.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use wire::LienId;

use crate::Error;
use crate::chain::Chain;

pub(crate) const LIEN_HEADS: Chain = Chain { table: "lien_heads", key_column: "liens" };

const LIENS_PER_ROW: u64 = 32;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LienHead {
    pub newest: u64,
    pub milestone: Option<u64>,
    /// How many entries there have been since that.
    pub length: u8,
}

type Heads = BTreeMap<u8, LienHead>;

/// The key of a lien's row, and its place in that. New liens dirty only the last pages.
fn place(LienId { ledger, serial }: LienId) -> (Vec<u8>, u8) {
    let key = [&ledger.0.to_be_bytes()[..], &(serial / LIENS_PER_ROW).to_be_bytes()].concat();
    (key, (serial % LIENS_PER_ROW) as u8)
}

impl LienHead {
    pub fn read(database: &Connection, lien: LienId) -> Result<Self, Error> {
        let (key, place) = place(lien);
        let heads: Heads = LIEN_HEADS.get(database, &key)?.unwrap_or_default();
        Ok(heads.get(&place).copied().unwrap_or_default())
    }

    pub fn store(self, batch: &Connection, lien: LienId) -> Result<(), Error> {
        let (key, place) = place(lien);
        let mut heads: Heads = LIEN_HEADS.get(batch, &key)?.unwrap_or_default();
        heads.insert(place, self);
        LIEN_HEADS.put(batch, &key, &heads)
    }
}
