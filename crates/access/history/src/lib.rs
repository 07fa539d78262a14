//! History that outlives log compaction: each trader's orders, fills, funding, seizures and payouts,
//! each market's candles, marks and funding, and the proofs of what happened to each lien.
//!
//! It is built only from committed [`wire::Record`]s, in a process that does not vote. A block's
//! entries and the place to resume commit together, so a restart neither skips nor repeats one.
//! Every answer names the blocks that could not be had, and those that a restore undid. Everything
//! stored has a checksum, so damage is an error and never a wrong figure.
//!
//! New entries go into one SQLite file, the live file. Older ones are sealed into `segments`.

mod branches;
mod candles;
mod cash_statement;
mod chain;
mod checkpoint;
mod collateral_statement;
pub mod daily;
mod days;
mod durable;
mod ends;
mod entry;
mod error;
mod explanation;
mod extent;
mod fees;
mod filer;
mod filter;
mod fork;
mod funding;
mod heads;
mod integrity;
mod keys;
mod lien_heads;
mod line;
mod liquidations;
mod list;
mod marks;
mod names;
mod orders;
mod progress;
mod proof_file;
mod reader;
mod receipts;
mod row;
mod seal;
mod segments;
mod statement;
mod store;
mod undo;
mod upgrade;
mod valuation;
mod working;
mod writer;

pub use candles::{Candle, Interval};
pub use cash_statement::Closing;
pub use days::MarketDay;
#[cfg(feature = "faults")]
pub use durable::BEFORE_SYNC;
pub use entry::{Entry, Kind, PAGE_MAX, Page, Paging, Proven};
pub use error::Error;
pub use explanation::{Explanation, Incident};
pub use filter::{Filter, Period};
pub use fork::Outline;
pub use funding::FundingRate;
pub use names::Names;
pub use orders::{Finished, OrderReport, OrderStatus};
pub use progress::{Blocks, Coverage};
pub use proof_file::ProofFile;
pub use reader::{History, Usage};
pub use receipts::LIENS_MAX;
pub use segments::absent::AbsentSegments;
pub use segments::build::Sealing;
pub use segments::folder::{Folder, Outcome, SegmentReport, SegmentState};
#[cfg(feature = "fuzzing")]
pub use segments::fuzzing;
pub use statement::Statement;
pub use working::Calculation;
pub use writer::Writer;
