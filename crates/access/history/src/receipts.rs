//! The proven locks, drops and seizures of liens.

use std::collections::{BTreeSet, BinaryHeap};

use link::Excerpt;
use wire::*;

use crate::entry::Subject;
use crate::list::{List, Scanned};
use crate::row::{Label, Links, Row};
use crate::seal::unseal;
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
        let (list, ledgers) = (|lien| List::whole(Subject::Lien(lien)), self.ledgers());
        let before = paging.before.unwrap_or(u64::MAX);
        self.read(|database| {
            if paging.before.is_some() {
                let last = self.find(database, before)?;
                last.filter(|row| row.label.subject.is_lien()).ok_or(Error::UnknownPage)?;
            }
            let heads = liens.iter().map(|lien| Ok((self.head(database, list(*lien))?, *lien)));
            // The next entry of each list. The heads come first, so that the snapshot has them all.
            let mut newest: BinaryHeap<_> = heads.collect::<Result<_, Error>>()?;
            let (snapshot, mut scanned) = (database.unchecked_transaction()?, Scanned::default());
            while let Some((id @ 1.., lien)) = newest.pop() {
                if scanned.rows.len() == paging.size() as usize {
                    scanned.stopped_at = scanned.rows.last().cloned();
                    break;
                }
                let row = list(lien).row(&snapshot, id)?;
                let Links { previous, milestone, .. } = row.links;
                newest.push((if milestone >= before { milestone } else { previous }, lien));
                scanned.rows.extend((id < before).then_some(row));
            }
            scanned.into_page(&ledgers, Period::default(), proven)
        })
    }

    /// A lien's proven locks, drops and seizures.
    pub fn receipts(&self, lien: LienId, paging: Paging) -> Result<Page<Proven>, Error> {
        self.page(List::whole(Subject::Lien(lien)), paging, proven)
    }

    /// Cuts one receipt's message out of the proof that carried it.
    pub fn excerpt(&self, receipt: u64) -> Result<Option<Excerpt>, Error> {
        self.read(|database| {
            let Some(row) = self.find(database, receipt)?.filter(|row| row.label.subject.is_lien())
            else {
                return Ok(None);
            };
            let (id, position, message): (u64, _, Message) = decode(&row.body)?;
            let select = "SELECT sealed_proof FROM proofs WHERE id = ?";
            let sealed: Vec<u8> = database.query_row(select, [id], |row| row.get(0))?;
            let (proof, Delivery { before, .. }) = unseal("a proof", &id, &sealed)?;
            let excerpt = Excerpt::cut(&proof, &before, position);
            let excerpt = excerpt.filter(|it| it.message == Payload::of(&message));
            Ok(Some(excerpt.ok_or_else(|| Refusal::invalid("a proof lacks its message"))?))
        })
    }
}

fn proven(Row { id, label, body, .. }: Row, undone: bool) -> Result<Proven, Error> {
    let Label { ledger, block, stamp, .. } = label;
    let (_, _, message): (u64, u64, _) = decode(&body)?;
    Ok(Proven { id, ledger, block, stamp, message, undone })
}
