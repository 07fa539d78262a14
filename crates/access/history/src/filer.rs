//! Turns records into entries, each at the front of its subject's list.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use rusqlite::{Connection, params};
use wire::*;

use crate::candles::{CANDLES, Candles};
use crate::entry::{Subject, filing, is_liquidation, lien_of, market_of};
use crate::fees::Fees;
use crate::heads::{Head, Heads};
use crate::keys::KeyChange;
use crate::row::{Label, Row};
use crate::seal::seal;
use crate::{Error, Kind, Names};

/// Files one batch. The heads that it moves are its own until it commits.
pub(crate) struct Filer<'a> {
    batch: &'a Connection,
    heads: &'a Heads,
    moved: HashMap<Subject, Head>,
    /// The ids of its first entry, and of its last so far.
    first: u64,
    last: u64,
    pub candles: Candles,
    fees: Fees,
}

impl<'a> Filer<'a> {
    /// Its entries get ids above `floor`, and above those before them.
    pub fn new(batch: &'a Connection, heads: &'a Heads, floor: u64) -> Self {
        let (last, (moved, fees)) = (heads.last.max(floor), Default::default());
        Self { batch, heads, moved, first: last + 1, last, candles: Candles::new(CANDLES), fees }
    }

    /// The heads that moved, and the ids of the entries.
    pub fn finish(self) -> Result<(HashMap<Subject, Head>, RangeInclusive<u64>), Error> {
        self.candles.store(self.batch)?;
        self.fees.store(self.batch)?;
        Ok((self.moved, self.first..=self.last))
    }

    pub fn record(&mut self, ledger: LedgerId, record: &Record) -> Result<(), Error> {
        let (block, stamp) = (record.number, record.block.stamp);
        let label = |subject, kind: Kind| Label {
            subject,
            kind: kind as u8,
            ledger,
            block,
            stamp,
            market: None,
        };
        for event in &record.effects.events {
            if let Some((account, kind)) = filing(event) {
                let own =
                    Label { market: market_of(event), ..label(Subject::Account(account), kind) };
                self.file(own, encode(event))?;
                self.candles.add(stamp, event);
                self.fees.add(self.batch, (block, stamp), event)?;
                if is_liquidation(event) {
                    self.file(label(Subject::Liquidations, kind), encode(event))?;
                }
            } else if let Event::Funding { market, .. } = *event {
                self.file(label(Subject::Funding(market), Kind::Funding), encode(event))?;
            } else if ledger == LedgerId::VENUE && Names::default().learn(event) {
                self.file(label(Subject::Listings, Kind::Cash), encode(event))?;
            }
        }
        for change in KeyChange::all_in(record) {
            self.file(KeyChange::label(ledger, block, stamp), encode(&change))?;
        }
        for delivery in &record.effects.deliveries {
            for (lien, pointer) in self.keep_receipts(&record.block, delivery)? {
                self.file(label(Subject::Lien(lien), Kind::Lien), pointer)?;
            }
        }
        Ok(())
    }

    /// Keeps a proof once, and returns a pointer into it for every lien that it names.
    fn keep_receipts(
        &self,
        block: &Block,
        delivery: &Delivery,
    ) -> Result<Vec<(LienId, Vec<u8>)>, Error> {
        let Some(proof) = block.proofs.get(delivery.proof as usize) else {
            return Err(Refusal::invalid("a delivery names no proof of its block").into());
        };
        let mut newest = self.batch.prepare_cached("SELECT max(id) FROM proofs")?;
        let id = newest.query_row([], |row| row.get::<_, Option<u64>>(0))?.unwrap_or(0) + 1;
        let pointers: Vec<_> = (proof.run.start..)
            .zip(&proof.run.messages)
            .filter(|(position, _)| *position >= delivery.before.size)
            .filter_map(|(position, payload)| Some((position, payload.message().ok()?)))
            .filter_map(|(at, message)| Some((lien_of(&message)?, encode(&(id, at, message)))))
            .collect();
        if !pointers.is_empty() {
            keep_proof(self.batch, id, proof, delivery)?;
        }
        Ok(pointers)
    }

    /// Adds an entry, and returns its id.
    pub fn file(&mut self, label: Label, body: Vec<u8>) -> Result<u64, Error> {
        let head = match self.moved.entry(label.subject) {
            Entry::Occupied(head) => head.into_mut(),
            Entry::Vacant(place) => place.insert(self.heads.get(self.batch, label.subject)?),
        };
        self.last += 1;
        let (links, ended) = head.push(&label, self.last)?;
        ended.map(|run| run.insert(self.batch, self.last)).transpose()?;
        Row { id: self.last, label, links, body }.insert(self.batch)?;
        Ok(self.last)
    }
}

pub(crate) fn keep_proof(
    batch: &Connection,
    id: u64,
    proof: &Proof,
    delivery: &Delivery,
) -> Result<(), Error> {
    let mut insert = batch.prepare_cached("INSERT INTO proofs VALUES (?, ?)")?;
    insert.execute(params![id, seal(&id, &(proof, delivery))])?;
    Ok(())
}
