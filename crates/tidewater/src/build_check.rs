//! Refuses to run a build that lacks the workspace's profile, as one from a registry would.

use std::hint::black_box;
use std::panic;

use crate::failure::{Failure, Outcome};

/// Amounts are added with plain `+`, which must stop the process rather than wrap around.
pub fn require_overflow_checks() -> Outcome {
    // Only the profile makes panics abort, and it checks overflow too.
    if cfg!(panic = "abort") || overflow_panics() {
        return Ok(());
    }
    Err(Failure::bad_input(
        "bad_build",
        "this program was built without overflow checks; build it from a checkout, or with \
         CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true and CARGO_PROFILE_RELEASE_PANIC=abort",
    ))
}

fn overflow_panics() -> bool {
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| ()));
    let sum = panic::catch_unwind(|| black_box(u8::MAX) + 1);
    panic::set_hook(hook);
    sum.is_err()
}
