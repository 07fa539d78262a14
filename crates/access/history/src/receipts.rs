//! The proven locks, drops and seizures of liens.

use std::collections::{BTreeSet, BinaryHeap};

use link::Excerpt;
use rusqlite::{Connection, OptionalExtension};
use wire::*;

use crate::entry::Subject;
use crate::list::{List, Scanned};
use crate::row::{Label, Links, Row};
use crate::seal::checked;
use crate::segments::item::{Item, Place};
use crate::store::Store;
use crate::{Error, History, Page, Paging, Period, Proven};

/// The most liens in one list of receipts. Their ids must fit in a URL.
pub const LIENS_MAX: usize = 250;

impl History {
    /// The receipts of several liens as one list.
    pub fn receipts_of(
        &self,
        liens: &BTreeSet<LienId>,
        paging: Paging,
    ) -> Result<Page<Proven>, Error> {
        let list = |lien| List::whole(Subject::Lien(lien));
        let before = paging.before.unwrap_or(u64::MAX);
        self.read(|store| {
            if paging.before.is_some() {
                let last = self.find(store, Place::shared(before))?;
                last.filter(|row| row.label.subject.is_lien()).ok_or(Error::UnknownPage)?;
            }
            let heads = liens.iter().map(|lien| Ok((self.head(store, list(*lien))?, *lien)));
            // The next entry of each list. The heads come first, so that the snapshot has them all.
            let mut newest: BinaryHeap<_> = heads.collect::<Result<_, Error>>()?;
            let (_snapshot, mut scanned) = (store.unchecked_transaction()?, Scanned::default());
            while let Some((id @ 1.., lien)) = newest.pop() {
                if scanned.rows.len() == paging.size() as usize {
                    scanned.stopped_at = scanned.rows.last().cloned();
                    break;
                }
                let Some(row) = list(lien).row(store, id, 0)? else { continue };
                // Past absent segments, another lien's entry may come first.
                if row.id < id {
                    newest.push((row.id, lien));
                    continue;
                }
                let Links { previous, milestone, .. } = row.links;
                newest.push((if milestone >= before { milestone } else { previous }, lien));
                scanned.rows.extend((id < before).then_some(row));
            }
            scanned.into_page(&self.ledgers(store), Period::default(), proven)
        })
    }

    /// A lien's proven locks, drops and seizures.
    pub fn receipts(&self, lien: LienId, paging: Paging) -> Result<Page<Proven>, Error> {
        self.page(List::whole(Subject::Lien(lien)), paging, proven)
    }

    /// Cuts one receipt's message out of the proof that carried it.
    pub fn excerpt(&self, receipt: u64) -> Result<Option<Excerpt>, Error> {
        self.read(|store| {
            let Some(row) =
                self.find(store, Place::shared(receipt))?.filter(|row| row.label.subject.is_lien())
            else {
                return Ok(None);
            };
            let (id, position, message): (u64, _, Message) = decode(&row.body)?;
            let (proof, Delivery { before, .. }) = decode(&proof_of(store, receipt, id)?)?;
            let excerpt = Excerpt::cut(&proof, &before, position);
            let excerpt = excerpt.filter(|it| it.message == Payload::of(&message));
            Ok(Some(excerpt.ok_or_else(|| Refusal::invalid("a proof lacks its message"))?))
        })
    }
}

/// The encoding of proof `id` and its delivery, if the live file has it.
pub(crate) fn stored_proof(database: &Connection, id: u64) -> Result<Option<Vec<u8>>, Error> {
    let mut select = database.prepare_cached("SELECT sealed_proof FROM proofs WHERE id = ?")?;
    let sealed: Option<Vec<u8>> = select.query_row([id], |row| row.get(0)).optional()?;
    sealed.map(|it| checked("a proof", &id, &it).map(<[u8]>::to_vec)).transpose()
}

/// The same, from the live file or from the segment of a `receipt` that it proves.
fn proof_of(store: &Store, receipt: u64, id: u64) -> Result<Vec<u8>, Error> {
    if let Some(body) = stored_proof(store, id)? {
        return Ok(body);
    }
    let sealed =
        store.segments.holding(receipt).map(|it| store.segments.get(&it, Place::proof(id)));
    match sealed.transpose()?.flatten() {
        Some(Item::Proof { body, .. }) => Ok(body),
        _ => Err(Error::Damaged(format!("proof {id} is missing"))),
    }
}

fn proven(Row { id, label, body, .. }: Row, undone: bool) -> Result<Proven, Error> {
    let Label { ledger, block, stamp, .. } = label;
    let (_, _, message): (u64, u64, _) = decode(&body)?;
    Ok(Proven { id, ledger, block, stamp, message, undone })
}
