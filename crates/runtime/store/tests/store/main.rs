//! The store's promises, on a simulated disk unless a test says otherwise.

mod crashes;
mod damage;
mod formats;
mod log;
mod rig;
mod snapshots;
mod witness;
