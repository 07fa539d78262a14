//! Faults for drills and the simulator: partitions, distance, slow links and disks, stepped clocks, and
//! relays that are slow, stopped or hostile.
//!
//! Each is a decorator of a [`host::Host`] or of a relay's [`Passage`](relay::Passage), so the code
//! under test has no branch for it. [`Hooks`] cannot be made for a deployment that was not founded
//! with `drill = true`, and a process never listens for faults: it calls the drill that started it.

mod alarm;
mod disk;
mod hindrance;
mod hooks;
mod hostile;
mod mischief;
mod net;
mod uplink;

pub use alarm::Alarm;
pub use hindrance::{Hindered, Hindrance, passage};
pub use hooks::{Conditions, Hooks, Slowness, Switch};
pub use hostile::run_hostile;
pub use mischief::Hostility;
