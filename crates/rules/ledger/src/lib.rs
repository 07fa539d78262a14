//! The frame that both state machines run in.
//!
//! A [`Ledger`] is a pure function of its state and a block. It does what every ledger needs:
//! links, deadlines, resends and the operators' quorum. Its [`Rules`] do the rest. A proof's cursor,
//! its effects and its replies all change in one call, which is why each message acts exactly once.

mod ahead;
mod attesters;
mod backlog;
mod certify;
mod changes;
mod checked;
mod closed;
mod conversion;
mod copy;
mod cut;
mod executing;
mod export;
mod funds;
mod gate;
mod keys;
mod ledger;
mod mandates;
mod membership;
mod reading;
mod receipts;
mod recovery;
mod results;
mod revoked;
mod rules;
mod saved;
mod sending;
mod sessions;
mod shards;
pub mod stored;
mod tickers;
mod time;
mod timeline;
mod totals;
mod versions;

pub use ahead::ahead;
pub use certify::Certifiable;
pub use checked::CheckedBlock;
pub use conversion::{Conversion, Converting, Progress};
pub use copy::Copying;
pub use cut::{CUTS_KEPT, Chain, Cut, Cutting, Piece, Recorder};
pub use executing::block_being_executed;
pub use export::Export;
pub use gate::Gate;
pub use ledger::{Executed, Ledger, TERMS_SKIPPED_BY_RESTORE};
pub use mandates::Mandates;
pub use reading::{Answer, Reading, Step};
pub use rules::{Arrears, Context, LinkState, Peer, Rules, Trader, Uncounted, Work};
pub use saved::SLOTS_PER_KEY;
pub use table::Listed;
pub use totals::{TotalsByOwner, count_between};
