//! Upgrades a history of format 3, which had no segments, in one transaction.
//!
//! Its entries stay where they are. They are sealed afterwards as any others are, while it runs.

use rusqlite::Connection;

use super::subject_of;
use crate::Error;
use crate::heads::{HEADS, Head};
use crate::writer::create_tables_of_format_4;

pub(crate) fn from_format_3(database: &mut Connection) -> Result<(), Error> {
    let batch = database.transaction()?;
    create_tables_of_format_4(&batch)?;
    // The keys of liens' heads started with 1.
    for row in HEADS.from::<Head>(&batch, &[1])? {
        let (key, head) = row?;
        if key[0] != 1 {
            break;
        }
        head.store(&batch, subject_of(&key)?)?;
    }
    HEADS.remove(&batch, &[1], &[2])?;
    Ok(batch.commit()?)
}
