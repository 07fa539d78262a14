//! Runs the target that `TIDEWATER_FUZZ` names under libFuzzer.

#![no_main]

use std::sync::LazyLock;

use tidewater_fuzzing::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("TIDEWATER_FUZZ").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("TIDEWATER_FUZZ names a target")
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| (TARGET.run)(bytes));
