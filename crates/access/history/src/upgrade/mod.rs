//! Upgrades the files of earlier releases. Entries keep their ids.

mod format_1;
mod format_2;
mod format_3;
mod orders;

use rusqlite::Connection;
use wire::{LedgerId, LienId, Stamp, decode};

pub(crate) use format_1::from_format_1;
pub(crate) use format_2::from_format_2;
pub(crate) use format_3::from_format_3;

use self::orders::Survey;
use crate::entry::Subject;
use crate::extent::Extent;
use crate::fees::Fees;
use crate::liquidations::Omissions;
use crate::progress::{At, Gap, Progress};
use crate::{Blocks, Error};

/// Whose head has this key in format 2 or 3, where a lien's serial came high byte first.
fn subject_of(key: &[u8]) -> Result<Subject, Error> {
    Ok(match decode(key)? {
        Subject::Lien(id) => Subject::Lien(LienId { serial: id.serial.swap_bytes(), ..id }),
        other => other,
    })
}

/// A gap whose times are known only to lie before `end`.
fn undated(blocks: Blocks, end: At) -> Gap {
    Gap { blocks, start: Stamp(0), next: end }
}

/// Works out from the entries what earlier formats did not hold: the fund's fees, the times of the
/// gaps, and the liquidations and orders that they left out. It also saves `ledgers` and `extent`.
fn complete(
    batch: &Connection,
    mut ledgers: Vec<Progress>,
    mut extent: Extent,
) -> Result<(), Error> {
    let (mut fees, mut omissions) = (Fees::default(), Omissions::default());
    let mut survey = Survey::new(batch, ledgers.first().and_then(|venue| venue.orders_missed))?;
    for row in extent.rows_after(batch, 0) {
        let row = row?;
        let (label, at) = (row.label, (row.label.block, row.label.stamp));
        let progress = ledgers.get_mut(label.ledger.index());
        let progress = progress.ok_or_else(|| Error::Damaged("a ledger is missing".into()))?;
        omissions.add(batch, &row)?;
        if progress.is_undone(&row) {
            continue;
        }
        survey.add(&row)?;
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
    omissions.store(batch)?;
    (0..).zip(&ledgers).try_for_each(|(id, progress)| progress.save(batch, LedgerId(id)))?;
    extent.ledgers = ledgers.len() as u16;
    extent.save(batch)?;
    survey.file(batch)
}
