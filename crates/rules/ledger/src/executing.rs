//! Which block this process is executing, so that a panic on any thread can name it. No rule reads this.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Zero between blocks.
static BLOCK: AtomicU64 = AtomicU64::new(0);

pub fn block_being_executed() -> Option<u64> {
    Some(BLOCK.load(Relaxed)).filter(|it| *it > 0)
}

/// Lasts while a block executes.
pub(crate) struct Executing;

impl Executing {
    pub fn block(number: u64) -> Self {
        BLOCK.store(number, Relaxed);
        Self
    }
}

impl Drop for Executing {
    fn drop(&mut self) {
        BLOCK.store(0, Relaxed);
    }
}
