//! Turns a panic in any simulated task into a failure of its seed.
//!
//! Tokio would swallow it, and a release build aborts before anything can catch it, so the panic
//! hook is the one place that sees them all.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use crate::command_to_repeat;
use crate::logbook::Logbook;

thread_local! {
    static RUNNING: RefCell<Option<(u64, Logbook)>> = const { RefCell::new(None) };
}

pub(crate) fn watch(seed: u64, logbook: &Logbook, run: impl FnOnce()) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            usual(panic);
            if let Some((seed, logbook)) = RUNNING.with_borrow(Clone::clone) {
                eprintln!("seed {seed} panicked; repeat it with `{}`", command_to_repeat(seed));
                logbook.fail(panic);
            }
        }));
    });
    RUNNING.set(Some((seed, logbook.clone())));
    // The hook has recorded it, and the next seed shares nothing with this one.
    drop(panic::catch_unwind(AssertUnwindSafe(run)));
    RUNNING.set(None);
}
