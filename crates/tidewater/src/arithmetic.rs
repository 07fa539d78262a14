//! Makes sure that an overflow stops the process. Amounts are added with a plain `+`, and a build
//! that does not use this repository's release profile would let them wrap.

use std::sync::mpsc;
use std::{hint, panic, process, thread};

use crate::failure::{Failure, Outcome};

const PROBE: &str = "overflow-probe";

/// Fails unless an overflow panics, and from then on makes any panic abort.
pub fn require_overflow_checks() -> Outcome {
    require_panic(|| hint::black_box(u8::MAX) + 1, || process::abort())
}

fn require_panic(overflow: fn() -> u8, after_other_panics: fn()) -> Outcome {
    let (verdicts, verdict) = mpsc::channel();
    let (report, panicked) = (panic::take_hook(), verdicts.clone());
    panic::set_hook(Box::new(move |panic| {
        // A release build cannot catch a panic, so the probe's thread never leaves the hook.
        while thread::current().name() == Some(PROBE) {
            _ = panicked.send(true);
            thread::park();
        }
        report(panic);
        after_other_panics();
    }));
    thread::Builder::new().name(PROBE.into()).spawn(move || {
        hint::black_box(overflow());
        _ = verdicts.send(false);
    })?;
    if verdict.recv() == Ok(true) {
        return Ok(());
    }
    let why = "this program was built without overflow checks, so amounts could wrap; \
               build it again with CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true";
    Err(Failure::bad_input("unchecked_build", why))
}

/// Every replica that a test starts shows the other case. Here its thread would hold the panic
/// hook's lock, which the test harness needs in order to exit.
#[test]
fn a_build_whose_sums_wrap_is_refused() {
    let wrapping = require_panic(|| u8::MAX.wrapping_add(1), || ());
    assert_eq!(wrapping.unwrap_err().code, "unchecked_build");
}
