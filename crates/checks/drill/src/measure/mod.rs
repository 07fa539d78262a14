//! What a drill measures: what traders saw, and what the ledgers' records show.

mod causes;
mod lanes;
mod latencies;
mod tally;
mod traces;
mod usage;
mod watch;

pub use lanes::{Hindrances, Link};
pub use latencies::{Latencies, NEVER};
pub use tally::{Count, SLOT, Tally, Wait, slot_of};
pub use traces::{AtHome, Claimed, STAGES, Sighting, Trace, Traces};
pub use usage::{Usage, UsageMeter, stolen_time};
pub use watch::{Seen, Watch};
