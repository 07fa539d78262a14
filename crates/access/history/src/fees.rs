//! The fees that the insurance fund has received, by block.
//!
//! A fee is an event of the trader who paid it. The fund's own events name its cash, so its cash at
//! any time is that of its last event, and the fees since.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use wire::{Event, Key, Stamp, Usd};

use crate::Error;
use crate::chain::{AFTER_ALL_BLOCKS, Chain, block_key};
use crate::progress::At;
use crate::segments::series::Series;
use crate::store::Store;

/// A row for each of the venue's blocks that has a fee or moves the fund's cash.
pub(crate) const FEES: Chain = Chain { table: "fees", key_column: "block" };

/// The fees since the fund's last event.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accrued {
    pub at: At,
    /// At the fund's first event in the block, if it had one.
    pub at_first_event: Option<Usd>,
    pub at_end: Usd,
}

/// Adds up the fees of the venue's events, given in order.
#[derive(Default)]
pub(crate) struct Fees(Option<Accrued>);

impl Accrued {
    /// As of the last block that is stamped before `time`.
    pub fn before(store: &Store, time: Stamp) -> Result<Self, Error> {
        Ok(Series::Fees.before(store, (0, time))?.unwrap_or_default())
    }

    /// As of a block.
    pub fn in_block(store: &Store, (block, stamp): At) -> Result<Self, Error> {
        Ok(Series::Fees.before(store, (block + 1, stamp))?.unwrap_or_default())
    }
}

impl Fees {
    pub fn add(&mut self, batch: &Connection, at: At, event: &Event) -> Result<(), Error> {
        let (account, fee) = match *event {
            Event::Fill { account, fill } => (account, fill.fee),
            Event::Cash { account, .. } => (account, Usd::ZERO),
            _ => return Ok(()),
        };
        let is_funds = account == Key::FUND;
        if !is_funds && fee == Usd::ZERO {
            return Ok(());
        }
        let accrued = match &mut self.0 {
            Some(accrued) if accrued.at == at => accrued,
            _ => {
                self.store(batch)?;
                let Accrued { at_end, .. } =
                    FEES.before(batch, &AFTER_ALL_BLOCKS)?.value()?.unwrap_or_default();
                self.0.insert(Accrued { at, at_first_event: None, at_end })
            }
        };
        accrued.at_end += fee;
        if is_funds {
            accrued.at_first_event.get_or_insert(std::mem::take(&mut accrued.at_end));
        }
        Ok(())
    }

    /// Stores the last block that was added.
    pub fn store(&self, batch: &Connection) -> Result<(), Error> {
        self.0.iter().try_for_each(|it| FEES.put(batch, &block_key(it.at), it))
    }

    /// Forgets the blocks after `kept`. Returns the block after which fees are now unknown, if any are.
    pub fn cut_back(batch: &Store, kept: u64) -> Result<Option<At>, Error> {
        Series::Fees.cut_back(batch, kept, |at| Accrued { at, ..Accrued::default() })
    }
}
