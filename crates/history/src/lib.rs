//! History that outlives log compaction: each trader's fills, funding, seizures and payouts, and
//! the proofs of what happened to each lien.
//!
//! It is built only from committed [`wire::Record`]s, in a process that does not vote. A block's
//! entries and the place to resume commit together, so a restart neither skips nor repeats one.
//! Blocks that could not be had are kept as [`Gap`]s, and every answer names them.

mod entry;
mod error;
mod heads;
mod proof_file;
mod reader;
mod statement;
mod writer;

pub use entry::{Coverage, Entry, Gap, Kind, Page, Paging, Proven};
pub use error::Error;
pub use proof_file::ProofFile;
pub use reader::History;
pub use statement::Closing;
pub use writer::Writer;
