//! Upgrades the files of earlier releases. Entries keep their ids.

mod format_1;
mod format_2;
mod orders;

use rusqlite::Connection;
use wire::{LedgerId, Stamp, decode};

pub(crate) use format_1::from_format_1;
pub(crate) use format_2::from_format_2;

use crate::entry::Subject;
use crate::extent::Extent;
use crate::fees::Fees;
use crate::progress::{At, Gap, Progress};
use crate::row::Row;
use crate::{Blocks, Error};

/// A gap whose times are known only to lie before `end`.
fn undated(blocks: Blocks, end: At) -> Gap {
    Gap { blocks, start: Stamp(0), next: end }
}

/// Works out from the entries what no earlier format held, which is the fund's fees and the times
/// of the gaps. Then it saves `ledgers` and `extent`. `visit` is shown each entry that stands.
fn complete(
    batch: &Connection,
    mut ledgers: Vec<Progress>,
    mut extent: Extent,
    mut visit: impl FnMut(&Row) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut fees = Fees::default();
    for row in extent.rows_after(batch, 0) {
        let row = row?;
        let (label, at) = (row.label, (row.label.block, row.label.stamp));
        let progress = ledgers.get_mut(label.ledger.index());
        let progress = progress.ok_or_else(|| Error::Damaged("a ledger is missing".into()))?;
        if progress.is_undone(&row) {
            continue;
        }
        visit(&row)?;
        // An order is filed out of turn, and its stamp is not its block's.
        if matches!(label.subject, Subject::Orders(_)) {
            continue;
        }
        for gap in &mut progress.gaps {
            match label.block <= gap.blocks.after {
                true => gap.start = label.stamp,
                false => gap.next = (gap.next.0.min(at.0), gap.next.1.min(at.1)),
            }
        }
        if label.ledger == LedgerId::VENUE && matches!(label.subject, Subject::Account(_)) {
            fees.add(batch, at, &decode(&row.body)?)?;
        }
    }
    fees.store(batch)?;
    (0..).zip(&ledgers).try_for_each(|(id, progress)| progress.save(batch, LedgerId(id)))?;
    extent.ledgers = ledgers.len() as u16;
    extent.save(batch)
}
